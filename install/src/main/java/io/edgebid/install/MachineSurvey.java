package io.edgebid.install;

import io.edgebid.api.NodeInfo;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import io.edgebid.install.Inventory.Member;
import io.edgebid.node.config.ConfigFiles;
import io.edgebid.node.config.NodeConfig;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Asks the machines of an installed city whether they run with the files that were last generated for them. */
public record MachineSurvey(CityDirectory directory, CityState state) {
    /** Enough for a machine to notice files that were just copied. */
    public static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(4);

    /** Bounds the open connections. */
    private static final int BATCH_SIZE = 128;

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** How the files that a machine uses compare with the generated ones. */
    public enum FileState {
        CURRENT,
        OUTDATED,
        REJECTED,
        RESTART_REQUIRED,
        UNKNOWN
    }

    /**
     * One machine's answer.
     *
     * @param certificateExpiry of the loaded certificate, or of the generated one if the machine did not answer
     * @param node null if the machine did not answer
     */
    public record MachineStatus(
            String machine,
            URI apiUrl,
            FileState files,
            String certificateExpiry,
            @Nullable NodeInfo node,
            @Nullable String error) {
        public boolean hasLatestSecrets() {
            return files == FileState.CURRENT || files == FileState.RESTART_REQUIRED;
        }

        public boolean hasExpiredCertificate() {
            return Instant.parse(certificateExpiry).isBefore(Instant.now());
        }

        public boolean isHealthy() {
            return files == FileState.CURRENT && node != null && node.ready();
        }
    }

    /** Asks until all members meet {@code condition} or {@code timeout} has passed. The result is of one pass over all. */
    public List<MachineStatus> pollMachines(List<Member> members, Predicate<MachineStatus> condition, Duration timeout)
            throws IOException {
        return pollMachines(members, condition, timeout, this::queryMachines);
    }

    interface BatchQuery {
        List<MachineStatus> queryMachines(List<Member> members) throws IOException;
    }

    static List<MachineStatus> pollMachines(
            List<Member> members, Predicate<MachineStatus> condition, Duration timeout, BatchQuery query)
            throws IOException {
        long startNanos = System.nanoTime();
        Map<String, MachineStatus> statuses = new LinkedHashMap<>();
        List<Member> remaining = members;
        while (true) {
            for (List<Member> batch :
                    remaining.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).toList()) {
                query.queryMachines(batch).forEach(status -> statuses.put(status.machine(), status));
            }
            boolean askedAll = remaining.size() == members.size();
            remaining = remaining.stream()
                    .filter(member -> !condition.test(statuses.get(member.getName())))
                    .toList();
            if (remaining.isEmpty() || System.nanoTime() - startNanos >= timeout.toNanos()) {
                if (askedAll) {
                    return List.copyOf(statuses.values());
                }
                // One that met the condition earlier may have failed since.
                remaining = members;
                continue;
            }
            try {
                Thread.sleep(RETRY_INTERVAL);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while polling the machines");
            }
        }
    }

    private List<MachineStatus> queryMachines(List<Member> members) throws IOException {
        try (ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            List<CompletableFuture<MachineStatus>> queries = new ArrayList<>();
            String authorities = state.formatAuthorities();
            for (Member member : members) {
                queries.add(queryMachine(transport, member, authorities));
            }
            return queries.stream().map(CompletableFuture::join).toList();
        }
    }

    private CompletableFuture<MachineStatus> queryMachine(ClientTransport transport, Member member, String authorities)
            throws IOException {
        Path configFile = directory.getMachineDirectory(member).resolve(NodeFiles.CONFIG_FILE_NAME);
        String expectedDigest =
                ConfigFiles.of(configFile, NodeConfig.read(configFile)).computeDigest();
        URI url = member.machine().address().toApiUrl();
        return createClient(transport, member, authorities)
                .getNode()
                .handle((node, failure) -> node == null
                        ? new MachineStatus(
                                member.getName(),
                                url,
                                FileState.UNKNOWN,
                                state.getCredential(member).parseExpiry().toString(),
                                null,
                                failure.getMessage())
                        : new MachineStatus(
                                member.getName(),
                                url,
                                compareFiles(node, expectedDigest),
                                node.certificateExpiry(),
                                node,
                                node.configError() != null || node.limitsError() == null
                                        ? node.configError()
                                        : "limits are not enforced: " + node.limitsError()));
    }

    /** Returns how many voters the site of {@code member} has now; 0 if it does not say. */
    int countVoters(Member member) throws IOException {
        try (ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            return createClient(transport, member, state.formatAuthorities())
                    .getSite()
                    .handle((site, _) -> site == null ? 0 : site.voters().size())
                    .join();
        }
    }

    private SiteClient createClient(ClientTransport transport, Member member, String authorities) {
        String siteId = member.site().id();
        return new SiteClient(
                transport,
                new SiteAccess(
                        siteId,
                        List.of(member.machine().address().toApiUrl()),
                        state.getTokens(siteId).active().readOnly(),
                        authorities));
    }

    private static FileState compareFiles(NodeInfo node, String expectedDigest) {
        if (node.configError() != null) {
            return FileState.REJECTED;
        }
        if (!node.configDigest().equals(expectedDigest)) {
            return FileState.OUTDATED;
        }
        return node.restartRequired() ? FileState.RESTART_REQUIRED : FileState.CURRENT;
    }
}
