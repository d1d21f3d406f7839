package io.edgebid.cli.operations;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.ExitCodes;
import io.edgebid.api.NodeInfo;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.cli.output.TerminalText;
import io.edgebid.install.CityDirectory;
import io.edgebid.install.CityState;
import io.edgebid.install.Inventory;
import io.edgebid.install.Inventory.Member;
import io.edgebid.install.InventoryChange;
import io.edgebid.install.LayoutWarnings;
import io.edgebid.install.MachineSurvey;
import io.edgebid.install.MachineSurvey.MachineStatus;
import io.edgebid.install.RotatingSecret.Stage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "city",
        description = "Generates and maintains the files of an installed city.",
        subcommands = {CityCommand.Init.class, CityCommand.Status.class, CityCommand.Rotate.class},
        footer = {"%nExamples:", CityCommand.Init.EXAMPLE, CityCommand.Status.EXAMPLE, CityCommand.Rotate.EXAMPLE})
public final class CityCommand {
    /**
     * The result of each subcommand.
     *
     * @param certificateExpiry the earliest among the generated certificates
     * @param pendingStages the arguments that continue each rotation in progress
     */
    record Summary(
            @Nullable InventoryChange change,
            @Nullable List<MachineStatus> machines,
            String certificateExpiry,
            String authorityExpiry,
            List<String> pendingStages) {}

    abstract static class Subcommand implements Callable<Integer> {
        private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

        @Option(
                names = "--dir",
                required = true,
                paramLabel = "DIR",
                description = "Directory of the city's secrets and generated files.")
        Path path;

        @Mixin
        OutputOptions outputOptions;

        void printSummary(String text, @Nullable InventoryChange change, @Nullable List<MachineStatus> machines) {
            CityState state = new CityDirectory(path).readState();
            Summary summary = new Summary(
                    change,
                    machines,
                    state.findEarliestExpiry().toString(),
                    state.authority().active().parseExpiry().toString(),
                    state.listPendingStages());
            List<String> lines = new ArrayList<>(List.of(text));
            lines.add("The first generated certificate expires at %s, and the authority at %s."
                    .formatted(summary.certificateExpiry(), summary.authorityExpiry()));
            if (machines == null) {
                lines.add("Next: copy " + path.resolve("machines", "SITE.INDEX") + " to each machine in "
                        + new CityDirectory(path).getPendingDirectory() + " (docs/operations.md has the loop), and "
                        + path.resolve("clients", "ROLE") + " to every client.");
            }
            summary.pendingStages()
                    .forEach(stage ->
                            lines.add("Once all have their files: edgebid city rotate " + stage + " --dir " + path));
            outputOptions.printResult(summary, _ -> String.join("\n", lines));
            printWarnings(state);
        }

        private void printWarnings(CityState state) {
            Instant now = Instant.now();
            Instant expiry = state.findEarliestExpiry();
            if (expiry.isBefore(now.plus(EXPIRY_WARNING_PERIOD))) {
                boolean authorityExpiring =
                        state.authority().active().parseExpiry().isBefore(now.plus(EXPIRY_WARNING_PERIOD));
                outputOptions.printDiagnostic("warning: certificates %s at %s: run 'edgebid city rotate %s --dir %s'"
                        .formatted(
                                expiry.isBefore(now) ? "expired" : "expire",
                                expiry,
                                !authorityExpiring
                                        ? "certificates activate"
                                        : state.authority().next() == null ? "authority prepare" : "authority activate",
                                path));
            }
            List<String> simulators = state.inventory().listUndeclaredSimulators();
            if (!simulators.isEmpty()) {
                outputOptions.printDiagnostic("warning: " + formatNames(simulators) + " only simulate tasks: add"
                        + " process_executor or simulate_tasks: true to the inventory, and run 'edgebid city init'");
            }
        }
    }

    /** A subcommand that contacts the machines. */
    abstract static class SurveyingSubcommand extends Subcommand {
        @Option(names = "--site", paramLabel = "ID", split = ",", description = "Only these sites. Default: all.")
        Set<String> sites = new TreeSet<>();

        boolean isSelected(String siteId) {
            return sites.isEmpty() || sites.contains(siteId);
        }

        List<Member> listMembers(CityState state) {
            return state.inventory().listMembers().stream()
                    .filter(member -> isSelected(member.site().id()))
                    .toList();
        }

        MachineSurvey createSurvey(CityState state) {
            return new MachineSurvey(new CityDirectory(path), state);
        }

        CityState readState() throws IOException {
            CityState state = new CityDirectory(path).recoverState();
            for (String siteId : sites) {
                if (!state.tokens().containsKey(siteId)) {
                    throw new IllegalArgumentException("the city has no site " + siteId);
                }
            }
            return state;
        }
    }

    @Command(
            name = "init",
            description = {
                "Turns an inventory into each machine's configuration, certificate, tokens and systemd unit.",
                "Run it again after editing the inventory: it keeps the existing secrets. See docs/operations.md."
            },
            footer = {"%nExamples:", Init.EXAMPLE, "  edgebid city init inventory.yaml --dir city --replace harbor.2"})
    static final class Init extends Subcommand {
        static final String EXAMPLE = "  edgebid city init inventory.yaml --dir city";

        @Parameters(paramLabel = "INVENTORY", description = "YAML if its name ends in .yaml or .yml, otherwise JSON.")
        private Path inventoryFile;

        @Option(
                names = "--replace",
                paramLabel = "SITE.INDEX",
                split = ",",
                description = "Revoke this machine's certificate and issue another. Implied when its host changes.")
        private Set<String> replaced = new TreeSet<>();

        @Option(
                names = "--force",
                description =
                        "Accept a change that is unsafe for a running site, such as its removal or a new data_directory.")
        private boolean force;

        @Option(
                names = "--update-all-sites",
                description =
                        "Tell every site of the added machines, as one that takes larger tasks than before needs.")
        private boolean updatesAllSites;

        @Override
        public Integer call() throws IOException {
            Inventory inventory = Inventory.read(inventoryFile);
            Set<CityDirectory.Option> options = EnumSet.noneOf(CityDirectory.Option.class);
            if (force) {
                options.add(CityDirectory.Option.FORCE);
            }
            if (updatesAllSites) {
                options.add(CityDirectory.Option.UPDATE_ALL_SITES);
            }
            InventoryChange change = new CityDirectory(path).applyInventory(inventory, replaced, options);
            LayoutWarnings.listWarnings(inventory)
                    .forEach(warning -> outputOptions.printDiagnostic("warning: " + warning));
            printSummary(
                    "%d sites, %d machines. Added: %s. Removed: %s. Replaced: %s.%nChanged files: %s."
                            .formatted(
                                    inventory.sites().size(),
                                    inventory.listMembers().size(),
                                    formatNames(change.added()),
                                    formatNames(change.removed()),
                                    formatNames(change.replaced()),
                                    formatNames(change.changed())),
                    change,
                    null);
            return ExitCodes.SUCCESS;
        }
    }

    @Command(
            name = "status",
            description = {
                "Shows whether each machine is ready and uses its latest files, and when its certificate expires.",
                "Exits with 1 unless all are ready and current."
            },
            footer = {"%nExamples:", Status.EXAMPLE, "  edgebid city status --dir city --site harbor --wait 60"})
    static final class Status extends SurveyingSubcommand {
        static final String EXAMPLE = "  edgebid city status --dir city";
        private static final int MAX_WAIT_SECONDS = 86_400;

        @Option(
                names = "--wait",
                paramLabel = "SECONDS",
                description = "Wait this long for all to be ready and current.")
        private int waitSeconds;

        @Override
        public Integer call() throws IOException {
            Duration timeout = Duration.ofSeconds(ApiLimits.checkRange("--wait", waitSeconds, 0, MAX_WAIT_SECONDS));
            CityState state = readState();
            List<MachineStatus> machines =
                    createSurvey(state).pollMachines(listMembers(state), MachineStatus::isHealthy, timeout);
            List<String> headings = List.of("MACHINE", "API_URL", "STATE", "ROLE", "FILES", "CERTIFICATE_EXPIRY");
            printSummary(TerminalText.formatTable(headings, machines, Status::listCells), null, machines);
            machines.stream()
                    .filter(status -> status.error() != null)
                    .forEach(status -> outputOptions.printDiagnostic(status.machine() + ": " + status.error()));
            return machines.stream().allMatch(MachineStatus::isHealthy) ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
        }

        private static List<?> listCells(MachineStatus status) {
            NodeInfo node = status.node();
            String state = node == null ? "unreachable" : node.ready() ? "ready" : "not_ready";
            return List.of(
                    status.machine(),
                    status.apiUrl(),
                    status.hasExpiredCertificate() ? "expired" : state,
                    node == null ? "-" : node.leader() ? "leader" : node.voter() ? "voter" : "standby",
                    node == null ? "-" : TerminalText.formatConstant(status.files()),
                    status.certificateExpiry());
        }
    }

    @Command(
            name = "rotate",
            description = {
                "Generates the files of one stage of replacing a secret. Copy them to all machines and clients before the next stage.",
                "prepare: the new secret is accepted too (certificates skip this stage). activate: it is used. finish: the old one is refused."
            },
            footer = {"%nExamples:", Rotate.EXAMPLE, "  edgebid city rotate tokens prepare --dir city --site harbor"})
    static final class Rotate extends SurveyingSubcommand {
        static final String EXAMPLE = "  edgebid city rotate certificates activate --dir city";

        enum Secret {
            CERTIFICATES,
            AUTHORITY,
            TOKENS
        }

        @Parameters(index = "0", paramLabel = "SECRET", description = "certificates, authority or tokens.")
        private Secret secret;

        @Parameters(index = "1", paramLabel = "STAGE", description = "prepare, activate or finish.")
        private Stage stage;

        @Option(
                names = "--force",
                description =
                        "Do not check that every machine has the previous stage. One that lacks it is cut off until it gets its files.")
        private boolean force;

        @Override
        public Integer call() throws IOException {
            if (secret == Secret.AUTHORITY && !sites.isEmpty()) {
                throw new IllegalArgumentException(
                        "--site does not apply to the authority, which the whole city shares");
            }
            if (secret == Secret.CERTIFICATES && stage == Stage.PREPARE) {
                throw new IllegalArgumentException("certificates have only the stages activate and finish");
            }
            CityState state = readState();
            CityState rotated = switch (secret) {
                case CERTIFICATES -> state.rotateCertificates(stage, this::isSelected);
                case AUTHORITY -> state.rotateAuthority(stage);
                case TOKENS -> state.rotateTokens(stage, this::isSelected);
            };
            boolean changed = !rotated.equals(state);
            if (changed && !force) {
                checkPreviousStage(state);
            }
            List<String> changedMachines = new CityDirectory(path).replaceState(state, rotated);
            printSummary(
                    changed
                            ? "Generated the files of this stage. Changed files: " + formatNames(changedMachines) + "."
                            : "This stage changes nothing.",
                    null,
                    null);
            return ExitCodes.SUCCESS;
        }

        private void checkPreviousStage(CityState state) throws IOException {
            // No client can verify a machine whose generated certificate has expired, and it is cut off already.
            List<Member> members = listMembers(state).stream()
                    .filter(member -> !state.hasExpiredCertificate(member))
                    .toList();
            List<String> lagging =
                    createSurvey(state)
                            .pollMachines(members, MachineStatus::hasLatestSecrets, MachineSurvey.RELOAD_TIMEOUT)
                            .stream()
                            .filter(status -> !status.hasLatestSecrets())
                            .map(MachineStatus::machine)
                            .toList();
            if (!lagging.isEmpty()) {
                throw new IOException("nothing changed, since these machines do not confirm their latest files: "
                        + formatNames(lagging) + "; see 'edgebid city status --dir " + path + "', or pass --force");
            }
        }
    }

    private static String formatNames(List<String> names) {
        int shownCount = Math.min(names.size(), 10);
        String shown = names.isEmpty() ? "none" : String.join(", ", names.subList(0, shownCount));
        return shownCount == names.size() ? shown : shown + " and " + (names.size() - shownCount) + " more";
    }
}
