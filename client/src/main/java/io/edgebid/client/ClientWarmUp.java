package io.edgebid.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Runs the client against a server in this process, once per JVM and scheme. A burst may be a program's first traffic,
 * and would otherwise pay for loading and interpreting TLS, HTTP/2 and JSON (journal/cold-client.md).
 */
final class ClientWarmUp {
    private static final System.Logger LOG = System.getLogger(ClientWarmUp.class.getName());
    /** Each has two connections, and so two handshakes. */
    private static final int CLIENT_COUNT = 2;
    /** A JVM compiles a method after 200 calls, and later while its compiler has a backlog. */
    private static final int BATCHES_PER_CLIENT = 40;

    private static final int PAIRS_PER_BATCH = 8;

    private static final TaskSubmission TASK =
            new TaskSubmission("task", TaskKind.CAMERA, "model", 1, 1, 1, 1.5, 1, 1, 1, 1, null, null, null);
    private static final Set<Boolean> WARMED_TLS_MODES = new HashSet<>();

    private ClientWarmUp() {}

    /** Blocks until the path that {@code access} needs is warm. A failure only leaves it cold. */
    static synchronized void warmUp(SiteAccess access) {
        boolean encrypted = access.nodeUrls().stream().anyMatch(SiteAccess::isEncrypted);
        if (WARMED_TLS_MODES.add(encrypted)) {
            try {
                exerciseClient(encrypted ? access.authorityPem() : null);
            } catch (Exception e) {
                LOG.log(System.Logger.Level.DEBUG, "the warm-up failed, so the first calls are slow", e);
            }
        }
    }

    /** Uses TLS unless {@code cityAuthorityPem} is null. Class loading dominates, so independent parts run in parallel. */
    static void exerciseClient(@Nullable String cityAuthorityPem) throws IOException {
        CompletableFuture<byte[]> answer = startThread(ClientWarmUp::exerciseJson);
        CompletableFuture<@Nullable WarmUpCredential> credential =
                startThread(() -> cityAuthorityPem == null ? null : WarmUpCredential.generate());
        CompletableFuture<@Nullable SSLContext> serverContext = startThread(() -> {
            if (cityAuthorityPem != null) {
                exerciseAuthority(cityAuthorityPem);
            }
            WarmUpCredential generated = credential.join();
            return generated == null ? null : WarmUpServer.createSslContext(generated);
        });
        try (ClientTransport transport = ClientTransport.createWithoutWarmUp(2)) {
            int port = WarmUpServer.startServer(transport.assignEventLoop(), serverContext::join, answer::join);
            WarmUpCredential generated = credential.join();
            URI url = URI.create((generated == null ? "http" : "https") + "://127.0.0.1:" + port);
            // A client of a single node would skip the failure detector.
            SiteAccess access = new SiteAccess(
                    WarmUpCredential.SITE,
                    List.of(url, url),
                    "token",
                    generated == null ? null : generated.authorityPem());
            for (int count = 0; count < CLIENT_COUNT; count++) {
                sendRequests(new SiteClient(transport, access));
            }
        }
    }

    private static void sendRequests(SiteClient client) throws IOException {
        for (int batch = 0; batch < BATCHES_PER_CLIENT; batch++) {
            List<CompletableFuture<PlacementAnswer>> answers = new ArrayList<>();
            for (int count = 0; count < PAIRS_PER_BATCH; count++) {
                answers.add(client.offloadTask(TASK.id()));
                answers.add(client.submitTask(TASK));
            }
            for (CompletableFuture<PlacementAnswer> answer : answers) {
                if (answer.join().outcome() != Outcome.PLACED) {
                    throw new IOException(answer.join().detail());
                }
            }
        }
    }

    private static byte[] exerciseJson() {
        byte[] answer =
                Json.toBytes(PlacementAnswer.createStarted("task", "site", 1, 1L << 40, null, 1.25, 1, "\"1-1\""));
        Json.parse(answer, PlacementAnswer.class, "warm-up", Json.UnknownKeys.IGNORE);
        Json.toBytes(TASK);
        return answer;
    }

    /** The city's authority signs with another algorithm than {@link WarmUpCredential}. */
    private static void exerciseAuthority(String authorityPem) throws GeneralSecurityException {
        SiteTrustManager.parse(WarmUpCredential.SITE, authorityPem)
                .createContext()
                .createSSLEngine();
        Certificate authority = CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(authorityPem.getBytes(UTF_8)));
        authority.verify(authority.getPublicKey());
    }

    private static <T extends @Nullable Object> CompletableFuture<T> startThread(Callable<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.call();
                    } catch (Exception e) {
                        throw new CompletionException(e);
                    }
                },
                task -> Thread.ofPlatform().name("edgebid-warm-up").daemon().start(task));
    }
}
