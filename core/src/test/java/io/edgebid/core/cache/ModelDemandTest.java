package io.edgebid.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.ReservationTable.ModelTotal;
import io.edgebid.core.model.ModelHint;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ModelCount;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModelDemandTest {
    private String versionSuffix = "";
    private final ModelDemand demand =
            new ModelDemand(List.of(new ModelHint("hinted", null, 1, 1024, 3)), this::resolveVersion);

    @Test
    void hintFollowsTheCurrentVersionOfItsModel() {
        for (String suffix : List.of("@1", "@2")) {
            versionSuffix = suffix;
            demand.update(List.of(), 0);

            assertThat(listNames()).containsExactly("hinted" + suffix);
            assertThat(demand.describeDemand().getFirst().getTaskCount()).isEqualTo(3);
        }
    }

    @Test
    void forgetsOldRequestsButNeitherHintsNorRunningTasks() {
        demand.recordRequest(createSpec("requested"));

        demand.update(List.of(new ModelTotal(Models.toModelSpec(createSpec("running")), 1)), Timing.fromMillis(60_000));
        assertThat(listNames()).containsExactlyInAnyOrder("hinted", "requested", "running");

        demand.update(
                List.of(new ModelTotal(Models.toModelSpec(createSpec("running")), 1)), Timing.fromMillis(3_600_000));
        assertThat(listNames()).containsExactlyInAnyOrder("hinted", "running");
    }

    @Test
    void doesNotPassOnTheDemandOfOtherSites() {
        demand.recordPeerDemand(List.of(ModelCount.newBuilder()
                .setModel(Models.toModelSpec(createSpec("remote")))
                .setTaskCount(100)
                .build()));

        assertThat(listNames()).contains("remote");
        assertThat(demand.describeDemand())
                .extracting(count -> count.getModel().getModel())
                .containsExactly("hinted");
    }

    @Test
    void floodOfUniqueModelsNeitherGrowsTheTableNorLocksOutAPopularOne() {
        for (int index = 0; index < 10_000; index++) {
            demand.recordRequest(createSpec("unique-" + index));
        }
        assertThat(listNames()).hasSize(Models.MAX_TRACKED_COUNT);

        demand.update(List.of(), 0);
        demand.update(List.of(new ModelTotal(Models.toModelSpec(createSpec("popular")), 10)), 0);

        assertThat(demand.describeDemand())
                .hasSize(Models.MAX_SHARED_COUNT)
                .extracting(count -> count.getModel().getModel())
                .startsWith("popular", "hinted");
    }

    private String resolveVersion(String name) {
        return name + versionSuffix;
    }

    private List<String> listNames() {
        return demand.viewModels().stream().map(model -> model.spec.getModel()).toList();
    }

    private static TaskSpec createSpec(String model) {
        return TaskSpec.newBuilder().setModel(model).build();
    }
}
