package io.edgebid.lab.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class ProcessorTimeLimitTest {
    private static final Duration TIMEOUT = Duration.ofMillis(500);

    private volatile boolean stopped;

    @Test
    void timeoutHasStackTraceOfSimulation() {
        try {
            assertThatThrownBy(() -> ProcessorTimeLimit.callWithTimeout(this::spinUntilStopped, TIMEOUT))
                    .isInstanceOf(TimeoutException.class)
                    .hasStackTraceContaining("spinUntilStopped");
        } finally {
            stopped = true;
        }
    }

    @Test
    void timeWithoutAProcessorDoesNotCount() throws Exception {
        Callable<String> simulation = () -> {
            Thread.sleep(TIMEOUT.multipliedBy(2));
            return "result";
        };

        assertThat(ProcessorTimeLimit.callWithTimeout(simulation, TIMEOUT)).isEqualTo("result");
    }

    private String spinUntilStopped() {
        while (!stopped) {
            Thread.onSpinWait();
        }
        return "";
    }
}
