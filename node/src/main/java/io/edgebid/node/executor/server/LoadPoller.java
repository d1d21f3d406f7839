package io.edgebid.node.executor.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/** Reads one Prometheus metric of a model server, until its thread is interrupted. */
record LoadPoller(URI url, String metricName, DoubleConsumer onLoad, Consumer<String> log) implements Runnable {
    private static final int INTERVAL_MS = 250;
    private static final int TIMEOUT_MS = 10_000;
    private static final int MAX_BODY_BYTES = 4 << 20;

    @Override
    public void run() {
        String loggedError = "";
        try {
            while (true) {
                try {
                    onLoad.accept(sumSeries(readMetrics(), metricName));
                    loggedError = "";
                } catch (IOException | IllegalArgumentException e) {
                    String error = "cannot read load_metric from " + url + ": " + e.getMessage();
                    if (!error.equals(loggedError) && !Thread.currentThread().isInterrupted()) {
                        log.accept(error);
                    }
                    loggedError = error;
                }
                Thread.sleep(INTERVAL_MS);
            }
        } catch (InterruptedException _) {
            // The server is being stopped.
        }
    }

    /** Adds up the series of {@code name} in the text format of Prometheus. */
    static double sumSeries(String metrics, String name) {
        return metrics.lines()
                .map(String::strip)
                .filter(line -> line.startsWith(name)
                        && line.length() > name.length()
                        && "{ \t".indexOf(line.charAt(name.length())) >= 0)
                .map(line -> line.substring(Math.max(name.length(), line.lastIndexOf('}') + 1)))
                // A timestamp may follow the value.
                .mapToDouble(rest -> parseLoad(rest.strip().split("\\s", 2)[0]))
                .reduce(Double::sum)
                .orElseThrow(() -> new IllegalArgumentException("it has no metric " + name));
    }

    static double parseLoad(String text) {
        try {
            double load = Double.parseDouble(text);
            if (load >= 0 && Double.isFinite(load)) {
                return load;
            }
        } catch (NumberFormatException _) {
            // Reported below.
        }
        throw new IllegalArgumentException("a load must be a finite number of at least 0, got " + text);
    }

    private String readMetrics() throws IOException {
        HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout(TIMEOUT_MS);
        connection.setReadTimeout(TIMEOUT_MS);
        connection.setRequestProperty("Accept", "text/plain; version=0.0.4");
        // An idle connection would occupy a server that has one thread.
        connection.setRequestProperty("Connection", "close");
        try {
            if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
                throw new IOException("HTTP status " + connection.getResponseCode());
            }
            byte[] body = connection.getInputStream().readNBytes(MAX_BODY_BYTES + 1);
            if (body.length > MAX_BODY_BYTES) {
                throw new IOException("the response has over " + MAX_BODY_BYTES + " bytes");
            }
            return new String(body, UTF_8);
        } finally {
            connection.disconnect();
        }
    }
}
