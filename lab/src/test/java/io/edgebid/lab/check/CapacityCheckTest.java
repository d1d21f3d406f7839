package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.Device;
import io.edgebid.core.model.Resources;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CapacityCheckTest extends CheckerFixture {
    @Test
    void acceptsFullMachineWithConfirmedHold() {
        record.addRun("a", HOST, 0, 0, END_MS, null)
                .addConfirmedHold("b", HOST, 10, 20)
                .addRun("b", HOST, 0, 20, END_MS, null);
        assertNoViolation();
    }

    @Test
    void countsHoldsAsUsed() {
        record.addRun("a", HOST, 0, 0, END_MS, null).addHold("b", HOST, 10, 90).addHold("c", HOST, 20, 90);
        assertBrokenRules(Rule.OVERCOMMIT);
    }

    @ParameterizedTest
    @CsvSource({"0, 2, 1, 1", "0, 1, 101, 1", "1, 1, 1, 41"})
    void detectsOvercommitOfEachResource(int machine, long slots, long memoryMib, long uplinkMbps) {
        record.addRun("a", HOST, 0, 0, END_MS, null)
                .addChange(
                        HOST,
                        END_MS,
                        CapacityChange.Kind.COMMIT,
                        "r",
                        "b",
                        machine,
                        new Resources(slots, memoryMib, uplinkMbps));
        assertBrokenRules(Rule.OVERCOMMIT);
    }

    @ParameterizedTest
    @EnumSource
    void rejectsAnyChangeAfterRelease(CapacityChange.Kind kind) {
        record.addHold("a", HOST, 10, 20).addChange(HOST, END_MS, kind, "a10", "a", 0, RecordBuilder.DEMAND);
        assertBrokenRules(Rule.INVALID_LEDGER_CHANGE);
    }

    @Test
    void countsTheWeightsOfEachServerOnceWhileItHasReservations() {
        addServerChange(1, CapacityChange.Kind.COMMIT, "a", "first");
        addServerChange(2, CapacityChange.Kind.COMMIT, "b", "first");
        addServerChange(3, CapacityChange.Kind.RELEASE, "a", "first");
        addServerChange(4, CapacityChange.Kind.RELEASE, "b", "first");
        addServerChange(5, CapacityChange.Kind.COMMIT, "c", "second");
        assertNoViolation();

        addServerChange(6, CapacityChange.Kind.COMMIT, "d", "first");
        assertBrokenRules(Rule.OVERCOMMIT);
    }

    @ParameterizedTest
    @CsvSource({"first, 200,", "first, 201, OVERCOMMIT", "second, 0, OVERCOMMIT"})
    void countsDeviceMemoryOfEachTaskAndOnceOfEachServer(String model, int taskMib, Rule expectedRule) {
        record.setDevicesOfEveryMachine(new Device("0", 2, null, 1000));
        addDeviceChange(1, CapacityChange.Kind.COMMIT, "a", "second", 400);
        addDeviceChange(2, CapacityChange.Kind.RELEASE, "a", "second", 400);
        addDeviceChange(3, CapacityChange.Kind.HOLD, "b", "first", 200);
        addDeviceChange(4, CapacityChange.Kind.COMMIT, "b", "first", 200);
        addDeviceChange(5, CapacityChange.Kind.COMMIT, "c", model, taskMib);

        assertBrokenRules(Stream.ofNullable(expectedRule).toArray(Rule[]::new));
    }

    @Test
    void rejectsPartialRelease() {
        record.addHold("a", HOST, 10, END_MS)
                .addChange(HOST, 20, CapacityChange.Kind.RELEASE, "a10", "a", 0, new Resources(1, 100, 0));
        assertBrokenRules(Rule.INVALID_LEDGER_CHANGE);
    }

    @Test
    void rejectsUndeclaredMachine() {
        record.addCommitment("a", HOST, 3, 10, END_MS).addExecution("a", HOST, 3, 10, END_MS, null, 1);
        assertBrokenRules(Rule.INVALID_LEDGER_CHANGE);
    }

    @ParameterizedTest
    @CsvSource({"1, 100, 900", "0, 101, 900", "0, 100, 899"})
    void requiresCommitmentOnSameMachineThroughout(int machine, long startMs, long endMs) {
        record.addCommitment("a", HOST, machine, startMs, endMs)
                .addExecution("a", HOST, 0, 100, 900, Reason.COMPLETED, 1);
        assertBrokenRules(Rule.EXECUTION_WITHOUT_COMMITMENT);
    }

    @Test
    void rejectsExecutionUnderHold() {
        record.addHold("a", HOST, 100, 900).addExecution("a", HOST, 0, 100, 900, Reason.COMPLETED, 1);
        assertBrokenRules(Rule.EXECUTION_WITHOUT_COMMITMENT);
    }

    @Test
    void rejectsCommitmentSmallerThanTask() {
        record.addSubmit(0, "a", createPlaced(5, HOST, true))
                .addChange(HOST, 1, CapacityChange.Kind.COMMIT, "r", "a", 0, new Resources(1, 99, 10))
                .addExecution("a", HOST, 0, 2, END_MS, null, 1);
        assertBrokenRules(Rule.EXECUTION_WITHOUT_COMMITMENT);
    }

    @Test
    void requiresForwardingUplinkAtOrigin() {
        record.addRequest(RecordBuilder.createSubmit(0.0, "a", 10), createPlaced(5, HOST, true))
                .addRun("a", HOST, 0, 2, END_MS, null);
        assertBrokenRules(Rule.EXECUTION_WITHOUT_COMMITMENT);
        record.addCommitment("a", ORIGIN, null, 1, END_MS);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 6900,", "1, 1, 7100, OVERCOMMIT", "3, 2, 4900, OVERCOMMIT", "3, 2, 5100,"})
    void admissionMustFitACapacityThatCanBeInForce(int newSlotCount, int taskCount, long holdMs, Rule expectedRule) {
        record.redeclareSlots(ORIGIN, newSlotCount, 5000).addHold("new", ORIGIN, holdMs, holdMs + 50);
        IntStream.range(0, taskCount).forEach(index -> record.addPreload("task-" + index, 0, END_MS, null));

        assertBrokenRules(Stream.ofNullable(expectedRule).toArray(Rule[]::new));
    }

    @Test
    void holdMayBeConfirmedAfterTheCapacityWasLowered() {
        record.redeclareSlots(ORIGIN, 1, 5000)
                .addPreload("a", 0, END_MS, null)
                .addConfirmedHold("b", ORIGIN, 4990, 7100)
                .addRun("b", ORIGIN, 0, 7100, END_MS, null);

        assertNoViolation();
    }

    /** The weights take most of the machine's memory. */
    private void addServerChange(long logIndex, CapacityChange.Kind kind, String task, String model) {
        LedgerLine.Server server = new LedgerLine.Server(model, 150);
        record.addLedgerLine(
                HOST,
                new LedgerLine(END_MS * 1000, logIndex, kind, task, task, null, 0, 0, 1, 0, null, null, server, null));
    }

    /** Its model's server takes 600 MiB of device 0. */
    private void addDeviceChange(long logIndex, CapacityChange.Kind kind, String task, String model, int taskMib) {
        LedgerLine.DeviceMemory memory = new LedgerLine.DeviceMemory(model, taskMib, 600);
        record.addLedgerLine(
                HOST,
                new LedgerLine(
                        END_MS * 1000, logIndex, kind, task, task, null, 0, 1, 1, 0, null, List.of("0"), null, memory));
    }
}
