package io.edgebid.lab.profile;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.TaskKind;
import io.edgebid.lab.check.Interval;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.profile.CityUsage.NodeUsage;
import io.edgebid.lab.profile.Phase.Completion;
import io.edgebid.lab.report.PlacementRequest;
import io.edgebid.lab.report.Reporter;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.lab.usage.Counter;
import io.edgebid.lab.usage.Usage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives each of the last requests the first cause that the record and the samples of its own time show. */
final class TailAnalyzer {
    /** A stall that takes this share of a request's time counts as its cause. */
    private static final double MIN_STALL_SHARE = 0.25;
    /** Queues grow quickly above this utilization. */
    private static final double MIN_BUSY_SHARE = 0.7;

    private static final double MIN_SLOW_SYNC_FACTOR = 3;
    private static final int MIN_LARGE_STATE_BYTES = 256 << 10;
    private static final int SITES_PER_ROLE = 3;

    private final RunIndex run;
    private final CityUsage city;
    private final List<PlacementRequest> requests;
    private final Limits limits;

    TailAnalyzer(RunIndex run, CityUsage city, List<PlacementRequest> requests, Limits limits) {
        this.run = run;
        this.city = city;
        this.requests = requests;
        this.limits = limits;
    }

    Tail analyzeTail(List<Completion> answers, List<Completion> readyTasks, PhaseTimes readyTimes, long startUs) {
        List<Completion> slowest = answers.stream()
                .filter(answer -> answer.timeUs() != Interval.NEVER)
                .sorted(Comparator.comparingDouble(Completion::getDurationMs).reversed())
                .limit(Math.ceilDiv(answers.size(), 100))
                .toList();
        long tailStartUs = readyTimes.getIntervalToNinetyPercent(startUs).endUs();
        return new Tail(
                Reporter.countValues(slowest.stream().map(this::findAnswerCause)),
                Stream.concat(
                                streamSites(slowest, "origin", PlacementRequest::getSite),
                                streamSites(
                                        slowest.stream()
                                                .filter(answer ->
                                                        answer.request().isPlacedRemotely())
                                                .toList(),
                                        "winner",
                                        TailAnalyzer::getWinner))
                        .toList(),
                Reporter.countValues(readyTasks.stream()
                        .filter(ready -> ready.timeUs() > tailStartUs && ready.timeUs() != Interval.NEVER)
                        .map(ready -> findReadyCause(ready, readyTimes))));
    }

    private String findAnswerCause(Completion answer) {
        PlacementRequest request = answer.request();
        Interval interval = getInterval(answer);
        if (isDisrupted(answer)) {
            return "fault";
        }
        return findLeaderCause(request.getSite(), interval)
                .map(cause -> "origin " + cause)
                .or(() -> findLeaderCause(getWinner(request), interval).map(cause -> "winner " + cause))
                .orElseGet(() -> findProtocolCause(answer));
    }

    private Optional<String> findLeaderCause(String site, Interval interval) {
        return city.findLeader(site, interval).map(leader -> {
            Usage usage = leader.usage();
            if (measureStolenShare(leader, interval) >= MIN_STALL_SHARE) {
                return "on a slow host";
            } else if (usage.getTimeShare(Counter.LOOP_RUNNABLE_NS) >= MIN_STALL_SHARE) {
                return "waiting for a core";
            } else if (usage.getTimeShare(Counter.GC_PAUSE_NS) >= MIN_STALL_SHARE) {
                return "in GC";
            } else if (usage.getTimeShare(Counter.LOOP_RUNNING_NS) >= MIN_BUSY_SHARE) {
                return "busy computing";
            } else if (usage.getTimeShare(Counter.DISK_BUSY_NS) >= MIN_STALL_SHARE
                    && usage.getMeanSyncMs() >= MIN_SLOW_SYNC_FACTOR * limits.syncMs()) {
                return "on a slow disk";
            }
            return usage.getTimeShare(Counter.DISK_BUSY_NS) >= MIN_BUSY_SHARE ? "busy on disk" : null;
        });
    }

    private String findProtocolCause(Completion answer) {
        PlacementRequest request = answer.request();
        if (request.getAnswer().isRefused()) {
            return "refused as " + request.getAnswer().reason();
        }
        if (requireNonNullElse(request.getAnswer().roundCount(), 0) > 1) {
            return "further rounds";
        }
        double rttMs = limits.networkRttMs()
                + run.getRoundTrips()
                        .getMeanMs(
                                request.getSite(),
                                getWinner(request),
                                request.line().scheduledUs());
        return 2 * rttMs >= answer.getDurationMs() / 2 ? "distant winner" : "waiting for others";
    }

    private String findReadyCause(Completion ready, PhaseTimes readyTimes) {
        PlacementRequest request = ready.request();
        Submit task = requireNonNull(request.task());
        if (ready.getDurationMs() <= 2 * readyTimes.requestMs().p50()) {
            return "late request";
        } else if (isDisrupted(ready)) {
            return "fault";
        } else if (request.getWaitMs() >= ready.getDurationMs() / 2) {
            return "slow answer";
        }
        long answeredUs = requireNonNull(request.getAnswer().answeredUs());
        boolean warm = run.getTask(task.task())
                .findTarget(request.line(), run.getClockErrorUs())
                .filter(target -> run.isModelLoaded(target, task.model(), answeredUs))
                .isPresent();
        if (!warm) {
            return "loading a model";
        } else if (task.getStateBytes() >= MIN_LARGE_STATE_BYTES) {
            return "large state";
        }
        return task.kind() == TaskKind.CHAT ? "prefill" : "waiting for others";
    }

    private Stream<Tail.Site> streamSites(
            List<Completion> slowest, String role, Function<PlacementRequest, String> getSite) {
        Map<String, Long> countBySite = Reporter.countValues(requests.stream().map(getSite));
        return slowest.stream()
                .collect(Collectors.groupingBy(
                        answer -> getSite.apply(answer.request()), TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
                .limit(SITES_PER_ROLE)
                .map(entry -> describeSite(
                        entry.getKey(),
                        role,
                        entry.getValue(),
                        (double) countBySite.getOrDefault(entry.getKey(), 0L) / requests.size()));
    }

    private Tail.Site describeSite(String site, String role, List<Completion> answers, double requestShare) {
        List<NodeUsage> leaders = answers.stream()
                .flatMap(answer -> city.findLeader(site, getInterval(answer)).stream())
                .toList();
        double hostStolen = answers.stream()
                .map(TailAnalyzer::getInterval)
                .flatMap(interval ->
                        city.findLeader(site, interval).stream().map(leader -> measureStolenShare(leader, interval)))
                .collect(Collectors.averagingDouble(Double::doubleValue));
        String leaderName = leaders.stream()
                .map(leader -> leader.node() + " on " + city.getHost(leader.node()))
                .distinct()
                .collect(Collectors.joining(", "));
        return new Tail.Site(site, role, answers.size(), requestShare, TimeShares.of(leaderName, leaders), hostStolen);
    }

    private double measureStolenShare(NodeUsage node, Interval interval) {
        return city.measureHostShare(city.getHost(node.node()), Counter.HOST_STOLEN_TICKS, interval);
    }

    private boolean isDisrupted(Completion completion) {
        PlacementRequest request = completion.request();
        return run.isDisrupted(request.getSite(), getWinner(request), getInterval(completion));
    }

    private static Interval getInterval(Completion completion) {
        return new Interval(completion.request().line().scheduledUs(), completion.timeUs());
    }

    /** Returns the origin if the request has no winner. */
    private static String getWinner(PlacementRequest request) {
        return requireNonNullElse(request.getAnswer().host(), request.getSite());
    }
}
