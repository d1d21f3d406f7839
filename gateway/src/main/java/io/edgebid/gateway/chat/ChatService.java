package io.edgebid.gateway.chat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.MachineListing;
import io.edgebid.api.json.Json;
import io.edgebid.client.SiteClient;
import io.edgebid.gateway.metrics.GatewayMetrics;
import io.edgebid.gateway.protocol.AdapterConnections;
import io.edgebid.gateway.protocol.ApiError;
import io.edgebid.gateway.protocol.SessionParameters;
import io.edgebid.gateway.routing.TaskDirectory;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** What all chat completions of a gateway share. Thread-safe. */
public final class ChatService {
    private static final String MAC_ALGORITHM = "HmacSHA256";

    /** A larger body would delay the tokens of its event loop's other clients. */
    private static final int MAX_INLINE_PARSED_BYTES = 64 << 10;

    /** One thread, since a parsed tree takes many times the memory of its text. */
    private static final Executor PARSER =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("edgebid-gateway-parser", /* daemon= */ true));

    final SiteClient site;
    final TaskDirectory directory;
    final ConversationTasks tasks;
    final GatewayMetrics metrics;
    final SubmissionLimit submissions = new SubmissionLimit();

    private final SecretKeySpec secret;
    private final @Nullable Map<String, ChatModel> modelsByName;
    private final Map<EventLoop, AdapterConnections> connectionsByLoop = new ConcurrentHashMap<>();

    /** Without {@code modelsByName}, a client may name any model of the city. */
    public ChatService(
            SiteClient site,
            String siteToken,
            TaskDirectory directory,
            @Nullable Map<String, ChatModel> modelsByName,
            GatewayMetrics metrics) {
        this.site = site;
        this.directory = directory;
        this.tasks = new ConversationTasks(directory);
        this.secret = new SecretKeySpec(siteToken.getBytes(UTF_8), MAC_ALGORITHM);
        this.modelsByName = modelsByName;
        this.metrics = metrics;
        metrics.registerGauge(
                "tasks",
                "Busy and idle tasks, by the start of their API key's sha256.",
                "key",
                tasks::countTasksByLabel);
    }

    /** Runs on the response's loop. Throws {@link ApiError.RequestException} for an invalid request. */
    public void completeChat(byte[] body, ChatClient client, ClientResponse response) {
        if (body.length <= MAX_INLINE_PARSED_BYTES) {
            startExchange(ChatRequest.parseRequest(body, client), response);
            return;
        }
        CompletableFuture<ChatRequest> parsed =
                CompletableFuture.supplyAsync(() -> ChatRequest.parseRequest(body, client), PARSER);
        var _ = parsed.thenAcceptAsync(request -> startExchange(request, response), response.getLoop())
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null) {
                                response.sendError(
                                        failure.getCause() instanceof ApiError.RequestException rejection
                                                ? rejection.getError()
                                                : new ApiError(
                                                        500, "internal_error", String.valueOf(failure.getCause())));
                            }
                        },
                        response.getLoop());
    }

    private void startExchange(ChatRequest request, ClientResponse response) {
        if (response.hasEnded()) {
            return;
        }
        ChatModel model = modelsByName == null ? ChatModel.DEFAULT : modelsByName.get(request.model());
        if (model == null) {
            throw createModelError(request.model()).toException();
        }
        AdapterConnections connections = connectionsByLoop.computeIfAbsent(response.getLoop(), AdapterConnections::new);
        new ChatExchange(this, connections, request, model, response).startExchange();
    }

    /** Lists the configured models, or else those that the site has in memory. */
    public CompletableFuture<List<String>> listModels() {
        return modelsByName != null
                ? CompletableFuture.completedFuture(List.copyOf(modelsByName.keySet()))
                : site.listMachines()
                        .thenApply(listing -> listing.machines().stream()
                                .map(MachineListing.Machine::models)
                                .filter(Objects::nonNull)
                                .flatMap(List::stream)
                                // A model from the API is in memory as NAME@VERSION, and a task names it without that.
                                .map(model -> model.model().replaceFirst("@[0-9a-f]+$", ""))
                                .distinct()
                                .sorted()
                                .toList());
    }

    public static ApiError createModelError(String model) {
        return new ApiError(404, "the model " + Json.toText(model) + " does not exist", "model", "model_not_found");
    }

    /** Every gateway with the same token derives the same header. A host learns only those of its own tasks. */
    String deriveAuthorization(String taskId) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(secret);
            return "Bearer " + HexFormat.of().formatHex(mac.doFinal(taskId.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK does not provide " + MAC_ALGORITHM, e);
        }
    }

    String formatParameters(String taskId, ChatModel model) {
        return Json.toText(new SessionParameters(
                SessionParameters.computeDigest(deriveAuthorization(taskId)), model.getIdleTimeoutS()));
    }
}
