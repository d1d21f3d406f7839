package io.edgebid.node.executor;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.node.config.ProcessExecutorConfig.Probe;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;

/** Sends a model's probe to one process, until it fails too often or the thread is interrupted. */
record ProbeLoop(Probe probe, String url, TaskOutput output, ProcessHealth health) implements Runnable {
    @Override
    public void run() {
        int maxFailureCount = requireNonNullElse(probe.failureCount(), Probe.DEFAULT_FAILURE_COUNT);
        boolean hasSucceeded = false;
        int failureCount = 0;
        while (failureCount < maxFailureCount) {
            try {
                Thread.sleep(toMillis(requireNonNullElse(probe.intervalS(), Probe.DEFAULT_INTERVAL_S)));
            } catch (InterruptedException _) {
                return;
            }
            // A process that is still loading cannot answer.
            boolean mustAnswer = hasSucceeded || output.isReady();
            try {
                sendProbe(URI.create(url), toMillis(requireNonNullElse(probe.timeoutS(), Probe.DEFAULT_TIMEOUT_S)));
                hasSucceeded = true;
                failureCount = 0;
                health.setProbeReason("");
            } catch (IOException | IllegalArgumentException e) {
                if (mustAnswer) {
                    health.setProbeReason("the probe failed: " + e.getMessage());
                    if (++failureCount == maxFailureCount) {
                        health.getFailure()
                                .complete("the probe failed %d times in a row: %s"
                                        .formatted(failureCount, e.getMessage()));
                    }
                }
            }
        }
    }

    private static void sendProbe(URI target, int timeoutMs) throws IOException {
        if (target.getScheme().equalsIgnoreCase("tcp")) {
            try (Socket socket = new Socket(Proxy.NO_PROXY)) {
                socket.connect(new InetSocketAddress(target.getHost(), target.getPort()), timeoutMs);
            }
            return;
        }
        HttpURLConnection connection = (HttpURLConnection) target.toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(timeoutMs);
        connection.setReadTimeout(timeoutMs);
        connection.setInstanceFollowRedirects(false);
        // An idle connection would occupy a server that has one thread.
        connection.setRequestProperty("Connection", "close");
        try {
            int status = connection.getResponseCode();
            if (status < HttpURLConnection.HTTP_OK || status >= HttpURLConnection.HTTP_BAD_REQUEST) {
                throw new IOException("HTTP status " + status);
            }
        } finally {
            connection.disconnect();
        }
    }

    private static int toMillis(double seconds) {
        return (int) Math.round(seconds * 1000);
    }
}
