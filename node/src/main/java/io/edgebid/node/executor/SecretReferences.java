package io.edgebid.node.executor;

import io.edgebid.api.json.Json;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Replaces each {@code {secret:NAME}} in the parameters of one process's tasks with a file of its model's {@code secret_directory}. */
final class SecretReferences {
    /** A name cannot leave the directory. Doubled braces are an escape. */
    private static final Pattern REFERENCE = Pattern.compile("\\{(\\{secret:\\w[\\w.-]*})}|\\{secret:(\\w[\\w.-]*)}");

    private static final int MIN_PREFIX_LENGTH = 64;
    /** Shorter parameters would match unrelated text. */
    private static final int MIN_PARAMETERS_LENGTH = 8;
    /** Those of a full model server, and of as many tasks that have ended. */
    private static final int MAX_PARAMETERS_COUNT = 2 * ProcessExecutorConfig.MAX_EXECUTION_COUNT;

    private final @Nullable Path directory;
    /** Longest first, since one text may contain another. */
    private final Map<String, String> referencesByText = new ConcurrentSkipListMap<>(
            Comparator.comparingInt(String::length).reversed().thenComparing(Comparator.naturalOrder()));
    /** Oldest first. */
    private final SequencedSet<String> recentParameters = new LinkedHashSet<>();

    SecretReferences(@Nullable Path directory) {
        this.directory = directory;
    }

    /** Blocks. The files are read at each start, so a secret can be added or rotated while the node runs. */
    String resolveReferences(String parameters) throws IOException {
        recordParameters(parameters.strip());
        StringBuilder resolved = new StringBuilder();
        Matcher match = REFERENCE.matcher(parameters);
        while (match.find()) {
            String text = match.group(1) != null ? match.group(1) : readSecret(match.group(), match.group(2));
            match.appendReplacement(resolved, Matcher.quoteReplacement(text));
        }
        return match.appendTail(resolved).toString();
    }

    /** Programs often print the URL that they cannot open. */
    String redactSecrets(String line) {
        String redacted = line;
        for (Map.Entry<String, String> entry : referencesByText.entrySet()) {
            String text = entry.getKey();
            redacted = redacted.replace(text, entry.getValue());
            // The end of a long line has been cut off.
            int index = text.length() > MIN_PREFIX_LENGTH ? redacted.indexOf(text.substring(0, MIN_PREFIX_LENGTH)) : -1;
            if (index >= 0) {
                redacted = redacted.substring(0, index) + entry.getValue();
            }
        }
        return redacted;
    }

    /** Replaces each whole copy of a task's parameters, the longest first. */
    synchronized String redactParameters(String line) {
        return recentParameters.stream()
                .sorted(Comparator.comparingInt(String::length).reversed())
                .reduce(line, (redacted, parameters) -> redacted.replace(parameters, "{parameters}"));
    }

    private synchronized void recordParameters(String parameters) {
        if (parameters.length() >= MIN_PARAMETERS_LENGTH) {
            recentParameters.addLast(parameters);
        }
        if (recentParameters.size() > MAX_PARAMETERS_COUNT) {
            recentParameters.removeFirst();
        }
    }

    private String readSecret(String reference, String name) throws IOException {
        if (directory == null) {
            throw new IOException("parameters refer to " + reference + ", but the model has no secret_directory");
        }
        try {
            String value = SecretFiles.readSecret(directory.resolve(name));
            // The output is logged by lines, and a process may print its input, which is JSON.
            value.lines()
                    .map(String::strip)
                    .filter(line -> line.equals(value) || line.chars().anyMatch(Character::isLetterOrDigit))
                    .forEach(line -> {
                        String json = Json.toText(line);
                        referencesByText.put(line, reference);
                        referencesByText.put(json.substring(1, json.length() - 1), reference);
                    });
            return value;
        } catch (NoSuchFileException e) {
            throw new IOException("secret_directory has no file for " + reference, e);
        } catch (IOException | IllegalArgumentException e) {
            throw new IOException("cannot read " + reference + ": " + e.getMessage(), e);
        }
    }
}
