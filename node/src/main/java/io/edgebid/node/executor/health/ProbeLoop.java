package io.edgebid.node.executor.health;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.node.config.ProcessExecutorConfig.Probe;
import io.edgebid.node.config.ProcessExecutorConfig.Readiness;
import io.edgebid.node.executor.control.ProcessOutput;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Sends a model's probe to one process, until it fails too often or the thread is interrupted. */
public record ProbeLoop(Probe probe, URI url, ProcessHealth health, ProcessOutput output, ActiveClock clock)
        implements Runnable {
    /** Readiness is not delayed by a whole interval. */
    private static final double MAX_LOADING_INTERVAL_S = 0.25;
    /** As in Kubernetes, so that the URL of a stream can pass. */
    private static final int MAX_BODY_BYTES = 10 << 10;

    @Override
    public void run() {
        double intervalS = requireNonNullElse(probe.intervalS(), Probe.DEFAULT_INTERVAL_S);
        int maxFailureCount = requireNonNullElse(probe.failureCount(), Probe.DEFAULT_FAILURE_COUNT);
        try {
            for (int failureCount = 0; failureCount < maxFailureCount; ) {
                double delayS = health.hasBeenReady() ? intervalS : Math.min(intervalS, MAX_LOADING_INTERVAL_S);
                Thread.sleep(Math.round(delayS * 1000));
                boolean mustAnswer = health.hasBeenReady();
                if (new InetSocketAddress(url.getHost(), 0).isUnresolved()) {
                    // A name server's trouble is not the process's.
                    output.logLine("the probe was skipped: cannot resolve " + url.getHost());
                    continue;
                }
                String error = runProbe();
                if (error.isEmpty()
                        && !mustAnswer
                        && health.getPortHealth().isTakenByOtherProgram(url.getPort(), health.getInit())) {
                    error = "another program listens on port " + url.getPort();
                }
                if (error.isEmpty()) {
                    health.recordEvent(Readiness.PROBE);
                }
                failureCount = mustAnswer && !error.isEmpty() ? failureCount + 1 : 0;
                health.recordProbe(error, mustAnswer);
                if (failureCount == maxFailureCount) {
                    health.getFailure().complete("the probe failed " + failureCount + " times in a row: " + error);
                }
            }
        } catch (InterruptedException _) {
            // The process is being stopped.
        }
    }

    /** Returns why the probe failed, or an empty text. */
    private String runProbe() throws InterruptedException {
        double timeoutS = requireNonNullElse(probe.timeoutS(), Probe.DEFAULT_TIMEOUT_S);
        FutureTask<String> request = new FutureTask<>(this::sendProbe);
        // An interrupt closes the socket of a virtual thread.
        Thread thread = Thread.startVirtualThread(request);
        try {
            long deadlineNanos = clock.readNanos() + Math.round(timeoutS * 1e9);
            while (!thread.join(Duration.ofNanos(deadlineNanos - clock.readNanos()))) {
                if (clock.readNanos() >= deadlineNanos) {
                    return "no complete response within timeout_s, " + timeoutS;
                }
            }
            return request.state() == Future.State.SUCCESS
                    ? request.resultNow()
                    : String.valueOf(request.exceptionNow().getMessage());
        } finally {
            thread.interrupt();
        }
    }

    private String sendProbe() throws IOException {
        if (url.getScheme().equalsIgnoreCase("tcp")) {
            try (Socket socket = new Socket(Proxy.NO_PROXY)) {
                socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
                return "";
            }
        }
        HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
        connection.setInstanceFollowRedirects(false);
        // An idle connection would occupy a server that has one thread.
        connection.setRequestProperty("Connection", "close");
        try {
            int status = connection.getResponseCode();
            if (status < HttpURLConnection.HTTP_OK || status >= HttpURLConnection.HTTP_BAD_REQUEST) {
                return "HTTP status " + status;
            }
            connection.getInputStream().readNBytes(MAX_BODY_BYTES);
            return "";
        } finally {
            connection.disconnect();
        }
    }
}
