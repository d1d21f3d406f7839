package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.core.proto.TaskState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The failover tasks of an origin that has left the directory. */
class InheritedOriginTest extends AbstractFailoverTest {
    @BeforeEach
    void loseTheOrigin() {
        city.submitTask("home", createFailoverTask("camera"));
        cutPower("home");
        city.advanceMillis(15_000);
        List.of("a", "b", "c", "d")
                .forEach(site -> city.callSite(site, ClientRequest.newBuilder().setRemoveSiteId("home")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "d"})
    void runOnAndAreServedByTheSiteThatInheritsThem(String newHome) {
        city.submitTask(newHome, createTask("ordinary"));

        removeOriginFromDirectory(Map.of(newHome, Map.of("home", WITNESSES)));
        city.advanceMillis(20_000);

        assertThat(city.listExecutions("camera")).hasSize(2);
        assertThat(city.getTask(newHome, "camera").getReady()).isTrue();
        assertThat(city.callSite(newHome, ClientRequest.newBuilder().setListTasks(ListTasks.getDefaultInstance()))
                        .getTasks()
                        .getTasksList())
                .extracting(task -> task.getSpec().getId())
                .containsExactly("camera", "ordinary");
        assertThat(city.recallTask(newHome, "camera").getSite()).isEqualTo(newHome);
        assertThat(city.cancelTask(newHome, "camera").getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);
    }

    @Test
    void outliveTheirNewHomeToo() {
        removeOriginFromDirectory(Map.of("d", Map.of("home", WITNESSES)));
        city.advanceMillis(20_000);
        city.recallTask("d", "camera");

        cutPower("d");
        city.advanceMillis(12_000);

        assertThat(city.listRunningSites("camera")).hasSize(1).doesNotContain("d");
    }

    @Test
    void stopAndFreeTheirCapacityIfNoSiteInheritsThem() {
        String host = city.listRunningSites("camera").getFirst();

        removeOriginFromDirectory(Map.of());
        city.advanceMillis(10_000);

        assertThat(city.listRunningSites("camera")).isEmpty();
        assertThat(city.getSite(host).getCommitted().getAcceleratorSlots()).isZero();
    }

    @Test
    void areForgottenByTheWitnessesOnceNoSiteHasInheritedThemForTenMinutes() {
        removeOriginFromDirectory(Map.of());
        city.advanceMillis(620_000);

        removeOriginFromDirectory(Map.of("d", Map.of("home", WITNESSES)));
        city.advanceMillis(15_000);

        assertThat(getError("d", ClientRequest.newBuilder().setGetTaskId("camera"))
                        .getCode())
                .isEqualTo(ErrorCode.ERROR_CODE_TASK_NOT_FOUND);
    }

    @Test
    void restartIfTheOperatorCorrectsTheDirectorySoon() {
        removeOriginFromDirectory(Map.of());
        city.advanceMillis(30_000);

        removeOriginFromDirectory(Map.of("d", Map.of("home", WITNESSES)));
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites("camera")).containsExactly("d");
    }

    /** The sites reload their directories a second apart. */
    private void removeOriginFromDirectory(Map<String, Map<String, List<String>>> inheritedBySite) {
        Directory directory = new Directory(city.getSimulation().getDirectory().getSites().stream()
                .filter(site -> !site.id().equals("home"))
                .map(site -> new Site(
                        site.id(),
                        site.district(),
                        site.uplinkMbps(),
                        site.machines(),
                        site.policy().withFailover(null, inheritedBySite.get(site.id()))))
                .toList());
        for (Site site : directory.getSites()) {
            city.listNodes(site.id()).forEach(node -> node.replaceDirectory(directory));
            city.advanceMillis(1000);
        }
    }
}
