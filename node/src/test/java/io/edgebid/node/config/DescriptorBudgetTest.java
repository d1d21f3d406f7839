package io.edgebid.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptorBudgetTest {
    @ParameterizedTest
    @CsvSource({"4096, 102, 1028", "12048, 500, 5000", "65536, 500, 16384"})
    void reservesDescriptorsForTheLogAndThePeers(long limit, int processCount, int connectionCount) {
        DescriptorBudget budget = new DescriptorBudget(limit);

        assertThat(budget.getMaxProcessCount()).isEqualTo(processCount);
        assertThat(budget.getMaxConnectionCount()).isEqualTo(connectionCount);
    }

    @Test
    void rejectsALimitBelowTheKernelsDefault() {
        assertThatThrownBy(() -> new DescriptorBudget(1024))
                .hasMessageContaining("at least 4096 file descriptors, got 1024");
    }
}
