package io.edgebid.lab.state;

import static io.edgebid.lab.state.StoreCity.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sync of the log waits for what the store has given the disk before it. */
class StateWritebackTest {
    @ParameterizedTest
    @ValueSource(doubles = {0, 100})
    void diskThatIsBehindGetsOneMibAtATime(double syncMillis) {
        StoreCity city = new StoreCity(1);
        StoreNode node = city.addNode("a", 0);
        node.syncMillis = syncMillis;
        List<TestExecution> tasks = IntStream.range(0, 4)
                .mapToObj(index -> TestExecution.start(city, node, StoreCity.createKey("task-" + index), 8 * MIB))
                .toList();
        for (TestExecution task : tasks) {
            task.changedSharePerSecond = 0.5;
            task.saveEverySecond();
            city.advanceMillis(250);
        }

        city.advanceMillis(20_000);

        assertThat(tasks).allMatch(task -> node.getStatus(task.key).durable() != null);
        // A save may fill holes in a range before its sync begins.
        assertThat(node.disk.getMaxRangeSyncBytes()).isBetween(MIB / 2L, MIB * 3 / 2L);
    }
}
