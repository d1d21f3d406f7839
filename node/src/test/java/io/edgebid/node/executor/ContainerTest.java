package io.edgebid.node.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ModelCatalog;
import io.edgebid.core.proto.ModelVersion;
import io.edgebid.core.proto.WorkerReport;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.executor.linux.ChildProcesses;
import io.edgebid.testing.LocalRegistry;
import io.edgebid.testing.Prerequisites;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class ContainerTest {
    private static final String WEIGHTS = "0.25 0.5";
    private static final String WEIGHTS_SHA256 = TokenFile.computeDigest(WEIGHTS);

    @TempDir
    Path directory;

    private final Map<String, Object> config = new HashMap<>();
    private LocalRegistry registry;
    private HttpServer files;
    private ProcessWorker worker;

    @BeforeEach
    void startServers() throws Exception {
        Prerequisites.requireUserNamespaces();
        registry = new LocalRegistry(directory.resolve("registry"));
        files = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, WEIGHTS.length());
                exchange.getResponseBody().write(WEIGHTS.getBytes(UTF_8));
            }
        });
        files.start();
    }

    @AfterEach
    void stopAll() {
        if (worker != null) {
            worker.close();
        }
        if (files != null) {
            registry.close();
            files.stop(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"oci", "v2s2"})
    void runsAnImageWithItsArtifactAndNothingOfTheHost(String format) throws Exception {
        String image = registry.pushImage("detector", format, """
                echo changed >>/app/run; echo private >/etc/new
                echo edgebid:checkpoint $GREETING, $PWD, $(cat /models/weights) $(cat /etc/new), $(ls /usr /dev/null 2>/dev/null), $(cat run | busybox wc -l)
                """);
        startWorker(Map.of("image", image, "artifacts", List.of(createArtifact(WEIGHTS_SHA256))));

        for (int run = 0; run < 2; run++) {
            assertThat(worker.startTask("model").waitForOutput())
                    .isEqualTo("from the image, /app, 0.25 0.5 private, /dev/null, 3");
        }
    }

    @Test
    void givesAnArtifactToACommandOfTheHost() throws Exception {
        startWorker(Map.of(
                "command",
                ProcessWorker.createShellCommand("echo edgebid:checkpoint $(cat /models/weights)"),
                "artifacts",
                List.of(createArtifact(WEIGHTS_SHA256))));

        assertThat(worker.startTask("model").waitForOutput()).isEqualTo(WEIGHTS);
    }

    @Test
    void getsItsOwnDeviceAsTheSpecificationDescribesIt() throws Exception {
        Path library = Files.writeString(directory.resolve("libdriver.so"), "driver");
        Files.writeString(
                Files.createDirectory(directory.resolve("cdi")).resolve("vendor.yaml"), """
                cdiVersion: 0.5.0
                kind: vendor.example/gpu
                devices:
                  - {name: "0", containerEdits: {deviceNodes: [{path: /dev/gpu0, hostPath: /dev/null}]}}
                  - {name: "1", containerEdits: {deviceNodes: [{path: /dev/gpu1, hostPath: /dev/zero}], env: [GPU=one]}}
                containerEdits:
                  mounts: [{hostPath: %s, containerPath: /usr/lib/libdriver.so.1, options: [ro, bind]}]
                  hooks:
                    - hookName: createContainer
                      path: /bin/sh
                      args: [sh, -c, 'cd "$(grep -o ''/[^"]*'')" && grep -q root config.json && ln -s libdriver.so.1 root/usr/lib/libdriver.so']
                """.formatted(library));
        config.put("cdi_directories", List.of("cdi"));
        startWorker(
                Map.of(
                        "image",
                        registry.pushImage(
                                "detector",
                                "oci",
                                "echo edgebid:checkpoint $GPU /dev/gpu* $(cat /usr/lib/libdriver.so) $(busybox head -c 3 /dev/gpu1 | busybox wc -c)")));

        assertThat(startOnDevice("1").waitForOutput()).isEqualTo("one /dev/gpu1 driver 3");
        assertThat(startOnDevice("7").waitUntilEnded().getFailure()).contains("expected one kind with the device 7");
    }

    @Test
    void isKilledBeforeItsLeaseEndsWhileTheNodeIsStuck() throws Exception {
        startWorker(Map.of("image", registry.pushImage("detector", "oci", "echo edgebid:ready; exec sleep 654")));
        long leaseNanos = Timing.fromMillis(3000);
        long endNanos = System.nanoTime() + leaseNanos;
        worker.startTask(ProcessWorker.createAssignment("model", "", 3_600_000), leaseNanos)
                .waitUntilReady();
        ProcessHandle command = ProcessHandle.current()
                .descendants()
                .filter(process ->
                        process.info().commandLine().orElse("").matches(".*(sleep 654|sh run|busybox 654|busybox run)"))
                .findFirst()
                .orElseThrow();

        boolean ended = worker.callExecutor((_, _) -> {
            while (System.nanoTime() < endNanos) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
            return ChildProcesses.isZombie(command.pid()) || !command.isAlive();
        });

        assertThat(ended).isTrue();
    }

    @Test
    void runsOnlyVerifiedVersionsFromTrustedSourcesAndKeepsThemAcrossARestart() throws Exception {
        String image = registry.pushImage("team/detector", "oci", "echo edgebid:checkpoint ran");
        config.put("trusted_sources", List.of(registry.getAddress() + "/team", getUrl()));
        worker = new ProcessWorker(directory, config);
        ModelCatalog catalog = ModelCatalog.newBuilder()
                .addVersions(createVersion("good@1", Map.of("image", image)))
                .addVersions(createVersion(
                        "corrupt@1", Map.of("image", image, "artifacts", List.of(createArtifact("0".repeat(64))))))
                .addVersions(createVersion("untrusted@1", Map.of("image", image.replace("/team/", "/team-b/"))))
                .addVersions(createVersion("host@1", Map.of("command", List.of("true"))))
                .build();
        assertThat(worker.<List<String>>callExecutor((executor, _) -> executor.listModels()))
                .containsExactly("");

        worker.runOnLoop((executor, _) -> executor.replaceCatalog(catalog));

        WorkerReport report = worker.waitForReport(latest -> latest.getModelFetchesCount() == 1
                && !latest.getModelFetches(0).getFetchError().isEmpty());
        assertThat(report.getModelsList()).containsExactly("good@1");
        assertThat(report.getModelFetches(0).getFetchError())
                .contains("expected the SHA-256 digest 000", "got " + WEIGHTS_SHA256);
        worker.close();
        registry.close();
        worker = new ProcessWorker(directory, config);
        assertThat(worker.<List<String>>callExecutor((executor, _) -> executor.listModels()))
                .containsExactly("good@1");
        assertThat(worker.startTask("good@1").waitForOutput()).isEqualTo("ran");
    }

    private void startWorker(Map<String, ?> model) throws Exception {
        config.put("models", Map.of("model", model));
        worker = new ProcessWorker(directory, config);
        worker.waitForReport(report -> report.getModelsList().contains("model"));
    }

    private ProcessWorker.Task startOnDevice(String id) {
        Assignment.Builder assignment =
                ProcessWorker.createAssignment("model", "", 3_600_000).setMachineSlotCount(1);
        assignment.addDevicesBuilder().setId(id).setSlotCount(1);
        assignment.getSpecBuilder().setAcceleratorSlots(1);
        return worker.startTask(assignment);
    }

    private String getUrl() {
        return "http://127.0.0.1:" + files.getAddress().getPort();
    }

    private Map<String, String> createArtifact(String sha256) {
        return Map.of("url", getUrl() + "/weights", "sha256", sha256, "path", "/models/weights");
    }

    private static ModelVersion.Builder createVersion(String id, Map<String, ?> definition) {
        return ModelVersion.newBuilder().setId(id).setDefinition(Json.toText(definition));
    }
}
