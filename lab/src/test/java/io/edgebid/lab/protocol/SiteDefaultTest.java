package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A change of a site's default of {@code on_origin_unreachable}. */
class SiteDefaultTest extends AbstractUpdateTest {
    @Test
    void changedDefaultAppliesOnlyToLaterSubmissions() {
        city = CityFixture.builder().addSites(ORIGIN).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        city.submitTask(ORIGIN, createTask("explicit").setOriginLeaseRequired(true));

        city.advanceMillis(2000);
        changeDefaultToReturn();

        List<String> ids = List.of(TASK, "explicit", "later");
        ids.forEach(id -> putTask(createTask(id)));
        city.advanceMillis(5000);

        assertExecutionSites(TASK, ORIGIN);
        assertThat(ids)
                .map(id -> city.getTask(ORIGIN, id).getSpec().getOriginLeaseRequired())
                .containsExactly(false, false, true);
    }

    private void changeDefaultToReturn() {
        Site origin = city.getSimulation().getDirectory().getSite(ORIGIN);
        SitePolicy policy = origin.policy().withOnOriginUnreachable(SitePolicy.OnOriginUnreachable.RETURN);
        Directory changed = new Directory(
                List.of(new Site(ORIGIN, origin.district(), origin.uplinkMbps(), origin.machines(), policy)));
        city.listNodes(ORIGIN).forEach(node -> node.replaceDirectory(changed));
        city.advanceMillis(4000);
    }
}
