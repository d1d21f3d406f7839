package io.edgebid.node.http;

import io.edgebid.api.TaskLog;
import io.edgebid.core.ledger.EventTable;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.LogLine;
import io.edgebid.core.proto.NodeCall;
import io.edgebid.core.proto.PeerList;
import io.edgebid.core.proto.TaskView;
import io.edgebid.node.call.NodeCalls;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.node.runtime.NodeService;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Collects a task's output from the nodes that its history names. The output passes through no leader and no ledger. */
public record LogRoutes(NodeService service, NodeCalls calls, Supplier<Directory> directory, Executor apiLoop) {
    private static final int MAX_NODE_COUNT = 4;
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

    public void addRoutes(Router router) {
        TaskPaths.ID_PARSERS_BY_PATH.forEach((path, idParser) ->
                router.addRoute(HttpMethod.GET, path + "/logs", new Route(Role.OPERATOR, 0, (request, responder) -> {
                    String taskId = idParser.apply(request);
                    request.rejectUnparsedInput();
                    CompletableFuture<ClientReply> history =
                            queryLeader(ClientRequest.newBuilder().setGetHistoryTaskId(taskId));
                    CompletableFuture<ClientReply> status =
                            queryLeader(ClientRequest.newBuilder().setGetTaskId(taskId));
                    CompletableFuture<ClientReply> peers =
                            queryLeader(ClientRequest.newBuilder().setListPeers(true));
                    var _ = CompletableFuture.allOf(history, status, peers).thenRun(() -> {
                        ClientReply failed = history.join().hasError() ? history.join() : peers.join();
                        if (failed.hasError()) {
                            responder.sendProblem(ApiConversions.toProblem(failed.getError()));
                        } else {
                            sendLog(
                                    taskId,
                                    listNodes(
                                            history.join().getEvents(),
                                            status.join().getTask()),
                                    peers.join().getPeers(),
                                    responder);
                        }
                    });
                })));
    }

    private CompletableFuture<ClientReply> queryLeader(ClientRequest.Builder request) {
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        service.handleRequest(request.build(), reply::complete);
        return reply;
    }

    /** Returns the latest ones, in the order in which each last had the task. */
    private List<NodeId> listNodes(EventPage history, TaskView status) {
        SequencedSet<NodeId> nodes = new LinkedHashSet<>();
        for (Event event : history.getEventsList()) {
            EventDetails details = EventTable.parseDetails(event);
            addNode(nodes, details.getSite(), details.getMachine());
        }
        addNode(nodes, status.getSite(), status.getMachine());
        return nodes.stream().skip(Math.max(0, nodes.size() - MAX_NODE_COUNT)).toList();
    }

    private void addNode(SequencedSet<NodeId> nodes, String site, int machine) {
        if (directory.get().containsSite(site)) {
            List<Machine> machines = directory.get().getSite(site).machines();
            nodes.addLast(new NodeId(
                    site, machine < machines.size() ? machines.get(machine).node() : machine));
        }
    }

    private void sendLog(String taskId, List<NodeId> nodes, PeerList peers, Responder responder) {
        List<CompletableFuture<NodeCall>> replies = nodes.stream()
                .map(node -> peers.getPeersList().stream()
                                .anyMatch(peer -> peer.getSite().equals(node.site()) && peer.getLacksNodeCalls())
                        ? CompletableFuture.completedFuture(NodeCall.getDefaultInstance())
                        : calls.sendCall(node, NodeCall.newBuilder().setLogTaskId(taskId)))
                .toList();
        var _ = CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .thenRunAsync(
                        () -> {
                            List<TaskLog.Line> lines = new ArrayList<>();
                            List<String> unreachable = new ArrayList<>();
                            for (int index = 0; index < nodes.size(); index++) {
                                NodeId node = nodes.get(index);
                                NodeCall reply = replies.get(index).join();
                                reply.getLogLines()
                                        .getLinesList()
                                        .forEach(line -> lines.add(toLine(node.site(), line)));
                                if (!reply.hasLogLines()) {
                                    unreachable.add(node.toString());
                                }
                            }
                            lines.sort(Comparator.comparing(TaskLog.Line::time));
                            responder.sendJson(new TaskLog(taskId, lines, unreachable));
                        },
                        apiLoop);
    }

    private static TaskLog.Line toLine(String site, LogLine line) {
        return new TaskLog.Line(
                TIME_FORMAT.format(Instant.EPOCH.plus(line.getUnixMicros(), ChronoUnit.MICROS)),
                site,
                line.getMachine(),
                line.getFencingToken() == 0 ? null : line.getFencingToken(),
                line.getText());
    }
}
