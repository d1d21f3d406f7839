package io.edgebid.node.http;

import io.edgebid.api.DrainStatus;
import io.edgebid.api.GuestListing;
import io.edgebid.api.HoldListing;
import io.edgebid.api.MachineListing;
import io.edgebid.api.PeerListing;
import io.edgebid.api.SiteStatus;
import io.edgebid.core.proto.DrainView;
import io.edgebid.core.proto.GuestPage;
import io.edgebid.core.proto.GuestView;
import io.edgebid.core.proto.HoldList;
import io.edgebid.core.proto.HoldView;
import io.edgebid.core.proto.MachineList;
import io.edgebid.core.proto.MachineView;
import io.edgebid.core.proto.PeerList;
import io.edgebid.core.proto.ResourceView;
import io.edgebid.core.proto.ServerLoad;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Converts the core's views of a site to the API's records. */
public final class SiteConversions {
    private SiteConversions() {}

    public static SiteStatus toSiteStatus(SiteView site) {
        return new SiteStatus(
                site.getId(),
                site.getLeader(),
                toAmounts(site.getCapacity()),
                toAmounts(site.getCommitted()),
                toAmounts(site.getHeld()),
                List.copyOf(site.getVotersList()),
                site.getFailureTolerance(),
                site.hasRackTolerance() ? site.getRackTolerance() : null,
                site.getMachineCount(),
                site.getAvailableMachineCount(),
                site.getPendingTaskCount(),
                site.getFailingTaskCount(),
                site.getUnreachableTaskCount(),
                site.getDelayedMoveCount(),
                site.getQuarantinedMachineCount(),
                site.getQuarantinedSlotCount(),
                site.getShedding(),
                site.getDrainState().getSite(),
                List.copyOf(site.getDrainState().getMachinesList()),
                ApiConversions.emptyToNull(site.getDistrict()),
                new TreeMap<>(site.getPolicyMap()),
                site.getOriginFractionsCount() == 0 ? null : new TreeMap<>(site.getOriginFractionsMap()),
                ApiConversions.toOnOriginUnreachable(site.getOriginLeaseRequired(), site.getFailover()),
                site.getFailoverTablesCount() == 0
                        ? null
                        : site.getFailoverTablesList().stream()
                                .map(table -> new SiteStatus.FailoverTable(
                                        table.getOrigin(),
                                        table.getHome(),
                                        table.getActing(),
                                        table.getWitnessCount(),
                                        table.getPendingTaskCount()))
                                .toList());
    }

    static GuestListing toGuestListing(GuestPage page) {
        List<GuestListing.Guest> guests =
                page.getTasksList().stream().map(SiteConversions::toGuest).toList();
        return new GuestListing(
                guests,
                page.getTruncated() && !guests.isEmpty()
                        ? guests.getLast().origin() + "/" + guests.getLast().task()
                        : null);
    }

    private static GuestListing.Guest toGuest(GuestView guest) {
        TaskSpec spec = guest.getSpec();
        return new GuestListing.Guest(
                guest.getOrigin(),
                spec.getId(),
                spec.getModel(),
                spec.getPriority(),
                guest.getMachine(),
                spec.getAcceleratorSlots(),
                spec.getMemoryMib(),
                spec.getUplinkMbps(),
                guest.getRunning());
    }

    static HoldListing toHoldListing(HoldList holds) {
        return new HoldListing(
                holds.getHoldsList().stream().map(SiteConversions::toHold).toList(),
                holds.getTruncated() ? true : null);
    }

    static MachineListing toMachineListing(MachineList list) {
        List<MachineListing.Machine> machines = new ArrayList<>();
        for (MachineView view : list.getMachinesList()) {
            machines.add(new MachineListing.Machine(
                    machines.size(),
                    view.getNode(),
                    view.getAvailable(),
                    view.getDraining(),
                    view.getAcceleratorSlots(),
                    view.getMemoryMib(),
                    view.getFreeAcceleratorSlots(),
                    view.getFreeMemoryMib(),
                    view.getQuarantined(),
                    ApiConversions.emptyToNull(view.getQuarantinedSlotsList()),
                    ApiConversions.emptyToNull(view.getQuarantineReason()),
                    ApiConversions.emptyToNull(view.getDevicesList().stream()
                            .map(device -> new MachineListing.Device(
                                    device.getId(),
                                    device.getSlotCount(),
                                    device.getFreeSlotCount(),
                                    device.getQuarantined(),
                                    ApiConversions.emptyToNull(device.getDeviceType()),
                                    device.getMemoryMib() == 0 ? null : device.getMemoryMib(),
                                    device.getMemoryMib() == 0 ? null : device.getFreeMemoryMib()))
                            .toList()),
                    ApiConversions.emptyToNull(view.getModelsList().stream()
                            .map(model -> new MachineListing.Model(
                                    model.getModel(),
                                    model.getMemoryMib(),
                                    model.getRemainingNanos() == 0,
                                    ApiConversions.emptyToNull(model.getDeviceIdsList()),
                                    model.hasLoad() ? toLoad(model.getLoad()) : null))
                            .toList())));
        }
        return new MachineListing(machines);
    }

    private static MachineListing.Load toLoad(ServerLoad load) {
        return new MachineListing.Load(
                load.getValue(), load.getOverloaded(), load.getTaskLimit() == 0 ? null : load.getTaskLimit());
    }

    static PeerListing toPeerListing(PeerList list) {
        return new PeerListing(list.getPeersList().stream()
                .map(view -> new PeerListing.Peer(
                        view.getSite(), view.hasRttMs() ? view.getRttMs() : null, view.getReachable()))
                .toList());
    }

    static DrainStatus toDrainStatus(DrainView drain) {
        return new DrainStatus(
                drain.getDraining(),
                drain.getRemainingTaskCount() + drain.getLoadingTaskCount(),
                drain.getLoadingTaskCount(),
                drain.getBlockedTaskCount(),
                drain.getBlockedTasksList().stream()
                        .map(task -> new DrainStatus.BlockedTask(
                                task.getOrigin(),
                                task.getTaskId(),
                                task.getMachine(),
                                task.getFailing()
                                        ? "task_failing"
                                        : Objects.requireNonNull(ApiConversions.REFUSAL_CODES.get(task.getReason()))))
                        .toList());
    }

    private static SiteStatus.Amounts toAmounts(ResourceView view) {
        return new SiteStatus.Amounts(view.getAcceleratorSlots(), view.getMemoryMib(), view.getUplinkMbps());
    }

    private static HoldListing.Hold toHold(HoldView hold) {
        TaskSpec spec = hold.getSpec();
        return new HoldListing.Hold(
                Long.toString(hold.getId()),
                hold.getOrigin(),
                spec.getId(),
                hold.getMachine(),
                spec.getAcceleratorSlots(),
                spec.getMemoryMib(),
                spec.getUplinkMbps(),
                hold.getAwarded(),
                hold.getExpiresInMs());
    }
}
