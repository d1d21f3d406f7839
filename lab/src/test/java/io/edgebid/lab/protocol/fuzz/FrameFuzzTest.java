package io.edgebid.lab.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.RelayedEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.Transmission;
import io.edgebid.node.validation.InvalidFrameException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Run more seeds with {@code -Dfuzz.seeds=1000}. */
class FrameFuzzTest {
    /** A well-formed lie, such as a false report of a stop, can break the other rules. */
    private static final List<Rule> LEDGER_RULES =
            List.of(Rule.OVERCOMMIT, Rule.INVALID_LEDGER_CHANGE, Rule.LEDGER_DIVERGENCE);

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("fuzz.seeds", 5));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noFrameHaltsANodeEndsATermOrCorruptsALedger(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        FuzzWorkload workload = new FuzzWorkload(random.split());
        CityFixture city = workload.getCity();
        SimulatedCity simulation = city.getSimulation();
        FrameInjector injector = new FrameInjector(simulation, random.split());
        simulation.addListener(injector);
        simulation.setExpectedErrors(InvalidFrameException.class::isInstance);

        workload.runSteps(250);
        injector.stopped = true;
        city.healCuts();
        city.advanceMillis(12_000);
        assertThat(simulation.listNodes())
                .as("nodes that are not ready without a restart")
                .filteredOn(node -> !node.getStatus().ready())
                .extracting(SimulatedNode::getId)
                .isEmpty();
        for (SimulatedNode node : simulation.listNodes()) {
            node.restart(DiskState.INTACT);
        }
        // Every row is now read back from disk, and whatever a node sends about it must be valid.
        simulation.setExpectedErrors(_ -> false);
        simulation.runUntilReady();
        workload.runSteps(60);

        assertThat(injector.injectedCount).isGreaterThan(1000);
        assertThat(Checker.findViolations(simulation.createRecord(List.of())))
                .filteredOn(violation -> LEDGER_RULES.contains(violation.rule()))
                .isEmpty();
    }

    /** Delivers changed copies of real frames ahead of the originals, when their ids match the receiver's state. */
    private static final class FrameInjector implements SimulationListener {
        private static final int MAX_SEND_COUNT = 300_000;

        private final SimulatedCity city;
        private final RandomGenerator random;
        private final MessageMutator mutator;
        private final Map<Object, Integer> sentCountsByKind = new HashMap<>();
        private final int changesPerKind;
        private int sendCount;
        int injectedCount;
        boolean stopped;

        FrameInjector(SimulatedCity city, RandomGenerator random) {
            this.city = city;
            this.random = random;
            mutator = new MessageMutator(random, FuzzWorkload.SITE_IDS);
            changesPerKind = random.nextInt(50, 200);
        }

        @Override
        public void onSend(Transmission sent, boolean completed) {
            if (completed) {
                return;
            }
            assertThat(++sendCount)
                    .as("frames sent, which a feedback loop makes unbounded")
                    .isLessThan(MAX_SEND_COUNT);
            if (stopped || sent.frame().hasReplication() || !city.containsNode(sent.receiver())) {
                return;
            }
            // A rare kind of frame is changed as often as a frequent one.
            Object kind = List.of(
                    sent.frame().getBodyCase(),
                    sent.listSiteMessages().stream()
                            .map(SiteMessage::getBodyCase)
                            .findFirst());
            if (random.nextInt(sentCountsByKind.merge(kind, 1, Integer::sum)) >= changesPerKind) {
                return;
            }
            mutator.recordValues(sent.frame());
            Frame frame = (Frame)
                    (random.nextInt(5) == 0
                            ? mutator.generateMessage(sent.frame())
                            : mutator.mutateMessage(sent.frame()));
            if (frame.hasReplication()) {
                return;
            }
            NodeId sender = sent.sender();
            if (frame.hasEnvelope() && random.nextInt(8) == 0) {
                frame = Frame.newBuilder()
                        .setRelayed(RelayedEnvelope.newBuilder()
                                .setSite(sender.site())
                                .setEnvelope(frame.getEnvelope()))
                        .build();
            }
            if (!frame.hasEnvelope() && !sent.isLocal()) {
                sender = new NodeId(sent.receiver().site(), random.nextInt(FuzzWorkload.MACHINE_COUNT));
            }
            Transmission injected = new Transmission(sender, sent.receiver(), frame);
            city.getEvents().schedule(0, () -> city.getNetwork().deliverFrame(injected));
            injectedCount++;
        }

        @Override
        public void onLedgerLine(NodeId node, LedgerLine line) {
            assertThat(List.of(line.acceleratorSlots(), line.memoryMib(), line.uplinkMbps()))
                    .as("%s", line)
                    .allMatch(amount -> amount >= 0);
            if (line.machine() != null) {
                assertThat(line.machine()).as("%s", line).isBetween(0, FuzzWorkload.MACHINE_COUNT - 1);
            }
        }
    }
}
