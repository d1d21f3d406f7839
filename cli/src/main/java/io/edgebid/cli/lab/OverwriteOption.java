package io.edgebid.cli.lab;

import picocli.CommandLine.Option;

/** The option without which a command refuses to replace an earlier run's files. */
final class OverwriteOption {
    @Option(names = "--overwrite", description = "Replace the files that an earlier run wrote to the same output.")
    boolean enabled;
}
