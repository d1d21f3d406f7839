package io.edgebid.cli.lab;

import io.edgebid.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Overrides the model cache of every site of a scenario. */
final class CacheOption {
    @Option(
            names = "--cache-fraction",
            paramLabel = "FRACTION",
            description = "Set cache_fraction at every site; 0 keeps no model loaded without a task.")
    @Nullable
    Double cacheFraction;

    Scenario applyTo(Scenario scenario) {
        return cacheFraction == null ? scenario : scenario.withCacheFraction(cacheFraction);
    }
}
