package io.edgebid.cli.site;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.install.BackupManifest;
import io.edgebid.install.SiteBackup;
import io.edgebid.install.SiteRestore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code site backup} and {@code site restore}, which run on one of the site's machines. */
final class BackupCommands {
    private BackupCommands() {}

    abstract static class MachineCommand implements Callable<Integer> {
        @Option(
                names = "--config",
                paramLabel = "FILE",
                defaultValue = "/etc/edgebid/config.json",
                description = "The configuration of this machine's node. Default: ${DEFAULT-VALUE}.")
        Path configFile;

        @Mixin
        OutputOptions outputOptions;
    }

    @Command(
            name = "backup",
            description =
                    "Writes a site's tasks and checkpoints to a file. Run it on a voter, whose node may be running.",
            footer = {"%nExample:", Backup.EXAMPLE})
    static final class Backup extends MachineCommand {
        static final String EXAMPLE = "  edgebid site backup harbor.zip";

        @Parameters(paramLabel = "BACKUP", description = "The file to write. An existing one is replaced at the end.")
        private Path archive;

        @Override
        public Integer call() throws IOException {
            outputOptions.printResult(
                    SiteBackup.writeBackup(configFile, archive, outputOptions::printDiagnostic),
                    manifest -> "Wrote %s: site %s as of %s."
                            .formatted(archive, manifest.site(), manifest.lastWriteTime()));
            return ExitCodes.SUCCESS;
        }
    }

    @Command(
            name = "restore",
            description = "Makes a stopped site continue from a backup. Run it on any one of the site's machines.",
            footer = {"%nExample:", Restore.EXAMPLE})
    static final class Restore extends MachineCommand {
        static final String EXAMPLE = "  edgebid site restore harbor.zip --accept-loss rollback";

        private static final String NEXT_STEPS = " Start this machine, then the others. The site uses the backup unless"
                + " one of them has a newer log. If it does not become ready, run 'edgebid site recover'.";

        @Parameters(paramLabel = "BACKUP", arity = "0..1", description = "A file of 'site backup'.")
        private @Nullable Path archive;

        @Option(
                names = "--in-place",
                description = "Take this machine's present data as the backup, as after a rollback of its disk.")
        private boolean inPlace;

        @Option(
                names = "--accept-loss",
                paramLabel = "LOSS",
                description = "'rollback' confirms that tasks submitted since the backup are lost, and that tasks which"
                        + " have ended since run again.")
        private RecoveryLoss acceptedLoss = RecoveryLoss.NONE;

        @Override
        public Integer call() throws IOException {
            if (inPlace == (archive != null)) {
                throw new IllegalArgumentException("give either BACKUP or --in-place");
            }
            SiteRestore restore = new SiteRestore(configFile);
            if (archive == null) {
                requireConfirmation("this data was written");
                restore.restoreInPlace();
                outputOptions.printResult(Map.of("in_place", true), _ -> "Marked the data as a backup." + NEXT_STEPS);
            } else {
                BackupManifest restored =
                        restore.restoreArchive(archive, manifest -> requireConfirmation(manifest.lastWriteTime()));
                outputOptions.printResult(
                        restored,
                        manifest -> "Restored site %s as of %s.".formatted(manifest.site(), manifest.lastWriteTime())
                                + NEXT_STEPS);
            }
            return ExitCodes.SUCCESS;
        }

        private void requireConfirmation(String time) {
            if (acceptedLoss == RecoveryLoss.NONE) {
                throw new IllegalArgumentException("a restore loses the tasks that were submitted after " + time
                        + ", and runs those again that have ended since. Repeat with --accept-loss rollback to accept"
                        + " this. If a voter's disk has survived, start its machine instead.");
            }
        }
    }
}
