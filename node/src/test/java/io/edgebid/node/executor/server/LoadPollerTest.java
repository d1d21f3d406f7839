package io.edgebid.node.executor.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadPollerTest {
    @Test
    void addsUpTheSeriesOfOneName() {
        String metrics = """
                # HELP vllm:waiting 7\r
                vllm:waiting{engine="0",model="a} 9"} 2.0 1800000000000\r
                vllm:waiting_total 100

                  vllm:waiting\t{engine="1"}\t1e1
                vllm:waiting 0.5""";

        assertThat(LoadPoller.sumSeries(metrics, "vllm:waiting")).isEqualTo(12.5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "queue", "queue_total 1", "queue NaN", "queue +Inf", "queue -1", "queue{a=\"b\"}"})
    void rejectsAMissingOrInvalidValue(String metrics) {
        assertThatIllegalArgumentException().isThrownBy(() -> LoadPoller.sumSeries(metrics, "queue"));
    }
}
