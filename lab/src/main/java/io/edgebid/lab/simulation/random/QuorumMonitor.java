package io.edgebid.lab.simulation.random;

import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.record.RunMetadata.QuorumOutage;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;

/**
 * Observes when faults leave a site without a majority of healthy voters. The checker cannot infer that from the
 * history once faults overlap with membership changes.
 */
final class QuorumMonitor {
    private static final long POLL_INTERVAL_NANOS = Timing.fromMillis(50);
    /** A site that has no quorum this long after its last repair is at fault itself, and gets no excuse. */
    private static final long MAX_RECOVERY_US = 5_000_000;

    private final SimulatedCity city;
    private final String site;
    private final List<SimulatedNode> nodes;
    private final ProcessFaults faults;
    private final Consumer<QuorumOutage> onOutage;
    private boolean polling;

    QuorumMonitor(SimulatedCity city, String site, ProcessFaults faults, Consumer<QuorumOutage> onOutage) {
        this.city = city;
        this.site = site;
        this.nodes = city.listNodes(site);
        this.faults = faults;
        this.onOutage = onOutage;
    }

    /** Called after each fault, so that an outage can begin with nothing else. */
    void detectOutage() {
        if (!polling && !hasQuorum()) {
            pollSite(city.getEvents().getNowUs(), city.getEvents().getNowUs());
        }
    }

    private void pollSite(long startUs, long previousFaultUs) {
        long nowUs = city.getEvents().getNowUs();
        long faultUs = isNetworkReliable() && nodes.stream().allMatch(faults::isHealthy) ? previousFaultUs : nowUs;
        polling = !hasQuorum() && nowUs - faultUs < MAX_RECOVERY_US;
        if (polling) {
            city.getEvents().schedule(POLL_INTERVAL_NANOS, () -> pollSite(startUs, faultUs));
        } else {
            onOutage.accept(new QuorumOutage(site, startUs, nowUs));
        }
    }

    private boolean hasQuorum() {
        return isNetworkReliable()
                && nodes.stream()
                                .filter(node -> faults.isHealthy(node)
                                        && node.getStatus().voter())
                                .count()
                        > Site.VOTER_COUNT / 2;
    }

    private boolean isNetworkReliable() {
        return !(city.getConditions().localFrameFaults() && city.getConditions().losesOrDelaysFrames());
    }
}
