package io.edgebid.cli.lab;

import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.bench.DriverRun;
import io.edgebid.lab.bench.OutputDirectory;
import io.edgebid.lab.bench.RecordAssembler;
import io.edgebid.lab.record.RunRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "assemble",
        description = "Completes the record of 'bench --cluster' from the hosts' files, and checks it.",
        footer = "%nExample:%n  edgebid assemble runs/stadium copies/*/record --faults faults.jsonl")
public final class AssembleCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "OUTPUT_DIR", description = "The --output of the benchmark.")
    Path output;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "RECORD_DIR",
            description = "A copy of each host's record directory.")
    List<Path> recordDirectories;

    @Option(
            names = "--faults",
            paramLabel = "FILE",
            description = "Faults that were applied to hosts during the run; see docs/benchmarking.md.")
    @Nullable
    Path faultsFile;

    @Mixin
    OverwriteOption overwrite;

    @Mixin
    OutputOptions outputOptions;

    @Override
    public Integer call() throws IOException {
        RunRecord record = RecordAssembler.assembleRecord(
                DriverRun.read(output), recordDirectories, faultsFile, new OutputDirectory(output, overwrite.enabled));
        return ReportPrinter.printBenchmark(outputOptions, record, output);
    }
}
