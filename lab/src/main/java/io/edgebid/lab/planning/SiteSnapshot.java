package io.edgebid.lab.planning;

import io.edgebid.api.MachineListing;
import io.edgebid.api.OnOriginUnreachable;
import io.edgebid.api.PeerListing;
import io.edgebid.api.SiteStatus;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.json.Json;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What one live site reports about itself and about the tasks of which it is the origin. */
public record SiteSnapshot(SiteStatus status, MachineListing machines, PeerListing peers, List<TaskStatus> tasks) {
    public static CompletableFuture<SiteSnapshot> fetchSnapshot(SiteClient client) {
        var status = client.getSite();
        var machines = client.listMachines();
        var peers = client.listPeers();
        var tasks = client.listTasks();
        return CompletableFuture.allOf(status, machines, peers, tasks)
                .thenApply(_ -> new SiteSnapshot(
                        status.resultNow(), machines.resultNow(), peers.resultNow(), tasks.resultNow()));
    }

    /** A machine that is unavailable, draining or quarantined keeps its index, but has no capacity. */
    CitySite toCitySite() {
        List<MachineGroup> groups = new ArrayList<>();
        for (MachineListing.Machine machine : machines.machines()) {
            boolean isUsable = machine.available() && !machine.draining() && !machine.quarantined();
            int slots = isUsable ? machine.acceleratorSlots() : 0;
            int memoryMib = isUsable ? machine.memoryMib() : 0;
            boolean extendsGroup = !groups.isEmpty()
                    && groups.getLast().acceleratorSlots() == slots
                    && groups.getLast().memoryMib() == memoryMib;
            groups.add(new MachineGroup(extendsGroup ? groups.removeLast().count() + 1 : 1, slots, memoryMib));
        }
        return CitySite.of(
                        status.id(),
                        status.district(),
                        Math.toIntExact(status.capacity().uplinkMbps()),
                        groups)
                .withPolicy(Json.parse(Json.toBytes(status.policy()), SitePolicy.class, "policy of site " + status.id())
                        .withOriginLimits(null, status.originFractions())
                        .withOnOriginUnreachable(
                                status.onOriginUnreachable() == OnOriginUnreachable.RETURN
                                        ? SitePolicy.OnOriginUnreachable.RETURN
                                        : null));
    }
}
