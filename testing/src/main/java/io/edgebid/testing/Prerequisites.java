package io.edgebid.testing;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a test needs beyond the JDK and Maven. If that is missing, the test is skipped with the reason. If the variable
 * {@code CI} is set it fails instead, so that CI cannot skip a test unnoticed.
 */
public final class Prerequisites {
    private Prerequisites() {}

    /** Returns the first executable on {@code PATH} that has one of {@code names}. */
    public static File requireProgram(String... names) {
        Optional<File> executable = Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getenv().getOrDefault("PATH", ""))
                .flatMap(directory -> Stream.of(names).map(name -> new File(directory, name)))
                .filter(file -> file.isFile() && file.canExecute())
                .findFirst();
        requireCondition(executable.isPresent(), names[0] + " on PATH");
        return executable.orElseThrow();
    }

    /** Containers, and AppArmor on Ubuntu 24.04 and later, deny the namespaces in which tasks' processes run. */
    public static void requireUserNamespaces() {
        requireCondition(
                runsSuccessfully(
                        "setpriv --pdeathsig KILL unshare --user --map-root-user --pid --fork --mount-proc true"),
                "util-linux and permission to create user namespaces (docs/operations.md#host-requirements)");
    }

    /** {@code requirement} completes the sentence "The test needs". */
    public static void requireCondition(boolean satisfied, String requirement) {
        if (satisfied) {
            return;
        }
        String reason = "the test needs " + requirement;
        if (System.getenv("CI") != null) {
            fail(reason + "; without the variable CI it would be skipped");
        }
        // Surefire prints only the number of skipped tests.
        System.out.println("Skipped: " + reason);
        abort(reason);
    }

    private static boolean runsSuccessfully(String commandLine) {
        try {
            Process process = new ProcessBuilder(commandLine.split(" "))
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.DISCARD)
                    .start();
            return process.onExit().join().exitValue() == 0;
        } catch (IOException _) {
            return false;
        }
    }
}
