package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.simulation.RequestSender;
import io.edgebid.lab.simulation.SimulatedCity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends random requests about failover tasks to each origin and then its witnesses, and checks that no answer is undone. */
final class FailoverClients {
    private static final int MAX_TASK_COUNT = 24;

    /** What the answers about one task have promised. */
    private static final class Promises {
        final Site origin;
        final ClientRequest submission;
        TaskSpec latestSpec;

        @Nullable
        Answer answer;
        /** One request is open at a time, so that their order is known. */
        boolean busy;

        boolean exists;
        boolean cancelSent;
        boolean ended;
        /** Of its offloads, recalls and updates. */
        final Map<ClientRequest, Answer> answersByRequest = new LinkedHashMap<>();

        int minMemoryMib;
        long stoppedUs = Long.MAX_VALUE;
        long completedUs = Long.MAX_VALUE;

        Promises(Site origin, ClientRequest submission) {
            this.origin = origin;
            this.submission = submission;
            this.latestSpec = submission.getSubmit().getSpec();
        }
    }

    private final SimulatedCity city;
    private final RandomGenerator random;
    private final List<Site> origins;
    private final List<Promises> tasks = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private int requestCount;

    FailoverClients(SimulatedCity city, RandomGenerator random) {
        this.city = city;
        this.random = random;
        this.origins = city.getDirectory().getSites().stream()
                .filter(site -> site.policy().failoverWitnesses() != null)
                .toList();
    }

    void start(long durationNanos) {
        long meanGapNanos = Timing.fromMillis(drawLogUniform(random, 30, 500));
        for (long delayNanos = Timing.fromMillis(2500);
                delayNanos < durationNanos + Timing.LINK_TIMEOUT;
                delayNanos += random.nextLong(2 * meanGapNanos)) {
            city.getEvents().schedule(delayNanos, this::sendRandomRequest);
        }
    }

    /** Call it once the city has settled. Each origin must then act for its own tasks again. */
    List<String> findFailures(RunIndex run, Set<String> restartedSites) {
        long endUs = city.getEvents().getNowUs();
        int runningCount = 0;
        for (Promises task : tasks) {
            String id = task.latestSpec.getId();
            List<Execution> executions = run.getTask(id).executions();
            boolean running = executions.stream()
                    .anyMatch(execution -> execution.stopReason() == null && run.isRunningAtEnd(execution));
            runningCount += running ? 1 : 0;
            ClientReply reply = city.callSite(
                    task.origin.id(), addKey(ClientRequest.newBuilder().setGetTaskId(id)));
            String problem = findExecutionProblem(task, executions);
            problem = problem.isEmpty() ? findStatusProblem(task, reply, running) : problem;
            if (problem.isEmpty()
                    && task.answer != null
                    && !city.callSite(task.origin.id(), task.submission)
                            .getAnswer()
                            .equals(task.answer)) {
                problem = "has another answer to its repeated submission";
            }
            if (!problem.isEmpty()) {
                failures.add("at %d us, task %s of %s %s".formatted(endUs, id, task.origin.id(), problem));
            }
        }
        long slotCount = city.getDirectory().getSites().stream()
                .map(site -> city.callSite(
                        site.id(), addKey(ClientRequest.newBuilder().setGetSite(true))))
                .mapToLong(reply -> reply.getSite().getCommitted().getAcceleratorSlots())
                .sum();
        if (failures.isEmpty() && slotCount != runningCount) {
            failures.add("%d slots are committed for %d running tasks".formatted(slotCount, runningCount));
        }
        // Last, since a request whose answer was lost moves its task again.
        tasks.forEach(task -> task.answersByRequest.forEach(
                (request, answer) -> repeatRequest(run, restartedSites, task, request, answer)));
        return failures;
    }

    private void repeatRequest(
            RunIndex run, Set<String> restartedSites, Promises task, ClientRequest request, Answer expected) {
        Answer repeated = city.callSite(task.origin.id(), request).getAnswer();
        // Only the winner may have had this answer, so it can be lost together with that execution, or with its
        // completion.
        boolean lostWithWinner = expected.getStarted()
                && !request.hasPutTask()
                && run.getTask(expected.getTaskId()).executions().stream()
                        .filter(execution -> execution.fencingToken() == expected.getFencingToken())
                        .anyMatch(execution -> switch (execution.stopReason()) {
                            case null -> !run.isRunningAtEnd(execution);
                            case LEASE_EXPIRED -> true;
                            case COMPLETED -> restartedSites.contains(execution.site());
                            default -> false;
                        });
        if (!repeated.equals(expected) && !lostWithWinner) {
            reportFailure(
                    task,
                    "answered %s with %s, and then with %s"
                            .formatted(request.getIdempotencyKey(), expected, repeated)
                            .replaceAll("\\s+", " "));
        }
    }

    private static String findExecutionProblem(Promises task, List<Execution> executions) {
        for (Execution execution : executions) {
            if (execution.endUs() > task.stoppedUs || execution.startUs() > task.completedUs) {
                return "ran after its end was reported at %d us: %s"
                        .formatted(Math.min(task.stoppedUs, task.completedUs), execution);
            }
            if (task.answer != null && task.answer.getOutcome() == Outcome.OUTCOME_REFUSED) {
                return "ran although it was refused: " + execution;
            }
        }
        return "";
    }

    private static String findStatusProblem(Promises task, ClientReply reply, boolean running) {
        if (reply.hasError()) {
            return reply.getError().getCode() == ErrorCode.ERROR_CODE_TASK_NOT_FOUND && !task.exists && !running
                    ? ""
                    : "is lost: " + reply.getError().getDetail();
        }
        TaskView view = reply.getTask();
        boolean expected = switch (view.getState()) {
            case TASK_STATE_RUNNING ->
                running
                        && view.getReady()
                        && !task.ended
                        && !view.hasDelayedMove()
                        && view.getSpec().getMemoryMib() >= task.minMemoryMib;
            case TASK_STATE_CANCELLED -> !running && task.cancelSent;
            case TASK_STATE_COMPLETED -> !running && view.getSpec().getDurationMs() < 60_000;
            default -> false;
        };
        return expected
                ? ""
                : "(running: %s, ended: %s, memory_mib of at least %d) has the status %s"
                        .formatted(
                                running,
                                task.ended,
                                task.minMemoryMib,
                                view.toString().replaceAll("\\s+", " "));
    }

    private void sendRandomRequest() {
        if (tasks.size() < 3 || (tasks.size() < MAX_TASK_COUNT && random.nextInt(6) == 0)) {
            submitTask();
            return;
        }
        Promises task = drawElement(random, tasks);
        String id = task.latestSpec.getId();
        ClientRequest.Builder request = ClientRequest.newBuilder();
        int kind = random.nextInt(20);
        if (task.busy || kind < 8) {
            sendRequest(task, addKey(request.setGetTaskId(id)), 0, _ -> {});
        } else if (kind == 8) {
            task.cancelSent = true;
            sendChange(task, addKey(request.setCancelTaskId(id)), _ -> {});
        } else if (kind < 12 && task.exists && !task.cancelSent && task.latestSpec.getDurationMs() > 60_000) {
            TaskSpec spec = task.latestSpec.toBuilder()
                    .setMemoryMib(task.latestSpec.getMemoryMib() + 1)
                    .build();
            task.latestSpec = spec;
            sendChange(task, addKey(request.setPutTask(SubmitTask.newBuilder().setSpec(spec))), reply -> {
                if (reply.getAnswer().getOutcome() == Outcome.OUTCOME_PLACED) {
                    task.minMemoryMib = spec.getMemoryMib();
                }
            });
        } else {
            sendChange(task, addKey(kind < 17 ? request.setOffloadTaskId(id) : request.setRecallTaskId(id)), _ -> {});
        }
    }

    private void submitTask() {
        TaskSpec.Builder spec = TaskSpec.newBuilder()
                .setId("t" + tasks.size())
                .setFailover(true)
                .setModel("detector")
                .setAcceleratorSlots(1)
                .setMemoryMib(512)
                .setUplinkMbps(10)
                .setLatencyLimitMs(300)
                .setDurationMs(random.nextInt(4) == 0 ? random.nextInt(200, 8000) : 3_600_000);
        Promises task = new Promises(
                drawElement(random, origins),
                addKey(ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder().setSpec(spec))));
        tasks.add(task);
        sendChange(task, task.submission, reply -> {
            task.answer = reply.hasAnswer() ? reply.getAnswer() : null;
            task.exists |= reply.getAnswer().getOutcome() == Outcome.OUTCOME_PLACED;
        });
    }

    private void sendChange(Promises task, ClientRequest request, Consumer<ClientReply> onReply) {
        task.busy = true;
        sendRequest(task, request, 0, reply -> {
            task.busy = false;
            if (reply.hasAnswer() && !request.hasSubmit()) {
                task.answersByRequest.put(request, reply.getAnswer());
            }
            onReply.accept(reply);
        });
    }

    private void sendRequest(Promises task, ClientRequest request, int siteIndex, Consumer<ClientReply> onReply) {
        List<String> sites = Stream.concat(
                        Stream.of(task.origin.id()), task.origin.policy().listFailoverWitnesses().stream())
                .toList();
        boolean existed = task.exists;
        boolean ended = task.ended;
        ClientRequest addressed = siteIndex == 0
                ? request
                : request.toBuilder().setOrigin(task.origin.id()).build();
        city.sendRequest(sites.get(siteIndex), addressed, reply -> {
            if (RequestSender.isUnavailable(reply) && siteIndex + 1 < sites.size()) {
                sendRequest(task, request, siteIndex + 1, onReply);
                return;
            }
            if (reply.hasTask()) {
                recordStatus(task, reply.getTask().getState(), ended);
            } else if (existed && reply.getError().getCode() == ErrorCode.ERROR_CODE_TASK_NOT_FOUND) {
                reportFailure(task, "was not found");
            }
            onReply.accept(reply);
        });
    }

    private void recordStatus(Promises task, TaskState state, boolean endedBefore) {
        boolean active = state == TaskState.TASK_STATE_RUNNING || state == TaskState.TASK_STATE_PENDING;
        if (active && endedBefore) {
            reportFailure(task, "was " + state + " after its end");
        }
        task.exists = true;
        task.ended |= !active;
        if (state == TaskState.TASK_STATE_CANCELLED) {
            task.stoppedUs = Math.min(task.stoppedUs, city.getEvents().getNowUs());
        } else if (state == TaskState.TASK_STATE_COMPLETED) {
            task.completedUs = Math.min(task.completedUs, city.getEvents().getNowUs());
        }
    }

    private void reportFailure(Promises task, String problem) {
        failures.add("at %d us, task %s of %s %s"
                .formatted(city.getEvents().getNowUs(), task.latestSpec.getId(), task.origin.id(), problem));
    }

    private ClientRequest addKey(ClientRequest.Builder request) {
        return request.setIdempotencyKey("request-" + requestCount++).build();
    }
}
