package io.edgebid.lab.simulation.random;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.HistoryLine.AppliedFault;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.WorkloadEvent.Fault;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** The history lines of a run's faults and repairs. Their {@code at_ms} is the time since the city booted. */
final class FaultHistory {
    interface MachineFaultFactory {
        Fault createFault(Double atMs, String site, MachineSelector machine);
    }

    private final SimulatedCity city;
    private final List<HistoryLine> lines = new ArrayList<>();

    FaultHistory(SimulatedCity city) {
        this.city = city;
    }

    List<HistoryLine> getLines() {
        return lines;
    }

    double getNowMs() {
        return Timing.toMillis(city.getEvents().getNowNanos());
    }

    void recordLinkFault(Fault fault) {
        recordFault(fault, List.of(), false, false);
    }

    void recordMachineFault(MachineFaultFactory factory, SimulatedNode node) {
        recordMachineFault(factory, node, /* graceful= */ false);
    }

    void recordMachineFault(MachineFaultFactory factory, SimulatedNode node, boolean graceful) {
        NodeId id = node.getId();
        recordFault(
                factory.createFault(getNowMs(), id.site(), new MachineSelector.Index(id.index())),
                city.getDirectory().listMachines(id),
                node.getStatus().voter(),
                graceful);
    }

    private void recordFault(Fault fault, List<Integer> machines, boolean wasVoter, boolean graceful) {
        long nowUs = city.getEvents().getNowUs();
        lines.add(HistoryLine.ofFault(
                fault, nowUs, new AppliedFault(nowUs, machines, wasVoter, null, graceful ? true : null)));
        city.reportEvent(fault::toString);
    }
}
