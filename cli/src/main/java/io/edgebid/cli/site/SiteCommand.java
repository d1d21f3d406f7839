package io.edgebid.cli.site;

import io.edgebid.api.ClientConfig;
import io.edgebid.api.ExitCodes;
import io.edgebid.api.RecoveryAnswer;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "site",
        description = "Backs up a site, and repairs what it cannot heal by itself.",
        subcommands = {
            BackupCommands.Backup.class,
            BackupCommands.Restore.class,
            SiteCommand.Recover.class,
            SiteCommand.Remove.class
        },
        footer = {
            "%nExamples:",
            BackupCommands.Backup.EXAMPLE,
            BackupCommands.Restore.EXAMPLE,
            SiteCommand.Recover.EXAMPLE,
            SiteCommand.Remove.EXAMPLE
        })
public final class SiteCommand {
    private static void requireConfirmation(boolean force, String risk) {
        if (!force) {
            throw new IllegalArgumentException(risk + " Repeat with --force to accept this risk.");
        }
    }

    @Command(
            name = "recover",
            description = {
                "Restarts a site that has lost its quorum and a voter machine, from the newest log that remains.",
                "Refuses, and says what would be lost, unless that is a current voter's log.",
                Recover.RISK
            },
            footer = {"%nExample:", Recover.EXAMPLE})
    static final class Recover extends ClientCommand {
        static final String EXAMPLE = "  edgebid site recover --force --dir runs/city --site site-000";
        static final String RISK = "Recovery loses the placements that only the missing voters stored."
                + " If those voters are still running, the site splits and tasks can run twice.";

        @Option(names = "--force", description = "Confirm that the missing voters are permanently stopped.")
        private boolean force;

        @Option(
                names = "--accept-loss",
                paramLabel = "LOSS",
                description = "'rollback' goes on from an outdated log, which loses later tasks and runs ended ones"
                        + " again. 'all_tasks' goes on even with no log.")
        private RecoveryLoss acceptedLoss = RecoveryLoss.NONE;

        @Override
        protected int runCommand(ClientTransport transport) throws IOException {
            requireConfirmation(force, RISK);
            printResult(connectToSite(transport).recoverSite(acceptedLoss).join(), RecoveryAnswer::detail);
            return ExitCodes.SUCCESS;
        }
    }

    @Command(
            name = "remove",
            description = {
                "Tells a site that another site is permanently stopped, so that it no longer waits for it.",
                "Without --site, tells every other site.",
                Remove.RISK
            },
            footer = {"%nExample:", Remove.EXAMPLE})
    static final class Remove extends ClientCommand {
        static final String EXAMPLE = "  edgebid site remove site-007 --force --dir runs/city --site site-000";
        static final String RISK =
                "Removal drops the tasks that the removed site sent here, except its failover tasks, and restarts the tasks sent there."
                        + " If the removed site is still running, tasks can run twice.";

        @Parameters(paramLabel = "STOPPED_SITE", description = "Id of the site that is permanently stopped.")
        private String stoppedSite;

        @Option(names = "--force", description = "Confirm that every machine of STOPPED_SITE is stopped.")
        private boolean force;

        @Override
        protected int runCommand(ClientTransport transport) throws IOException {
            requireConfirmation(force, RISK);
            printInheritance();
            if (siteOptions.findCity() != null) {
                List<SiteAccess> otherSites = siteOptions.listSites().stream()
                        .filter(site -> !stoppedSite.equals(site.site()))
                        .toList();
                return CityStatus.querySites(transport, otherSites, client -> client.removeSite(stoppedSite))
                        .printResult(outputOptions);
            }
            printResult(connectToSite(transport).removeSite(stoppedSite).join(), ResultFormatter::formatSite);
            return ExitCodes.SUCCESS;
        }

        private void printInheritance() {
            ClientConfig config = siteOptions.findConfig();
            for (ClientConfig.Site site : config == null ? List.<ClientConfig.Site>of() : config.sites()) {
                if (site.id().equals(stoppedSite) && site.failoverWitnesses() != null) {
                    printDiagnostic(
                            ("Its failover tasks run on. To keep them when it leaves the inventory, give another"
                                            + " site the policy 'inherited_origins: {%s: %s}'.")
                                    .formatted(stoppedSite, site.failoverWitnesses()));
                }
            }
        }
    }
}
