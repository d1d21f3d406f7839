package io.edgebid.node.executor.control;

import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces each {@code {secret:NAME}} in the parameters of one process's tasks with a file of its model's {@code secret_directory}. */
public final class SecretReferences {
    /** A name cannot leave the directory. Doubled braces are an escape. */
    private static final Pattern REFERENCE = Pattern.compile("\\{(\\{secret:\\w[\\w.-]*})}|\\{secret:(\\w[\\w.-]*)}");

    /** No line of output is longer. */
    private static final int MAX_RECORDED_LENGTH = 8192;
    /** Shorter parameters would match unrelated text. */
    private static final int MIN_PARAMETERS_LENGTH = 8;
    /** A line is public only until this many further parameters have been recorded. */
    private static final int MAX_LINE_AGE = ProcessExecutorConfig.MAX_EXECUTION_COUNT;
    /** Such a line may also be about a task that had just ended. */
    private static final int MAX_PARAMETERS_COUNT = 2 * MAX_LINE_AGE;

    private final @Nullable Path directory;
    private final Map<String, String> referencesByText = new ConcurrentHashMap<>();
    /** Oldest first. */
    private final SequencedSet<String> recentParameters = new LinkedHashSet<>();
    /** Those of a model server's current tasks, which are never evicted. */
    private final Map<String, String> parametersByTaskId = new ConcurrentHashMap<>();

    private final AtomicLong recordCount = new AtomicLong();

    public SecretReferences(@Nullable Path directory) {
        this.directory = directory;
    }

    /** Blocks. The files are read at each start, so a secret can be added or rotated while the node runs. */
    public String resolveReferences(String parameters) throws IOException {
        StringBuilder resolved = new StringBuilder();
        Matcher match = REFERENCE.matcher(parameters);
        while (match.find()) {
            String text = match.group(1) != null ? match.group(1) : readSecret(match.group(), match.group(2));
            match.appendReplacement(resolved, Matcher.quoteReplacement(text));
        }
        String result = match.appendTail(resolved).toString();
        recordParameters(result.strip());
        return result;
    }

    /** Keeps the result of {@link #resolveReferences} redacted until {@link #releaseParameters}. */
    public void retainParameters(String taskId, String parameters) {
        parametersByTaskId.put(taskId, parameters.strip());
    }

    public synchronized void releaseParameters(String taskId) {
        String parameters = parametersByTaskId.remove(taskId);
        if (parameters != null) {
            recordParameters(parameters);
        }
    }

    long getRecordCount() {
        return recordCount.get();
    }

    /** Returns whether a line that was read at {@code lineRecordCount} may contain parameters that are now evicted. */
    boolean isLineExpired(long lineRecordCount) {
        return recordCount.get() - lineRecordCount > MAX_LINE_AGE;
    }

    /** Programs often print the URL that they cannot open. */
    String redactSecrets(String line) {
        return markSecrets(new Redaction(line)).formatLine();
    }

    /** Also replaces each whole copy of a task's parameters, or of one of their lines. */
    synchronized String redactSecretsAndParameters(String line) {
        Redaction redaction = new Redaction(line);
        Stream.concat(recentParameters.stream(), parametersByTaskId.values().stream())
                .flatMap(parameters ->
                        Stream.concat(Stream.of(parameters), parameters.lines().map(String::strip)))
                .filter(text -> text.length() >= MIN_PARAMETERS_LENGTH)
                .forEach(text -> redaction.markText(text, "{parameters}"));
        return markSecrets(redaction).formatLine();
    }

    private Redaction markSecrets(Redaction redaction) {
        referencesByText.forEach(redaction::markText);
        return redaction;
    }

    private synchronized void recordParameters(String parameters) {
        recordCount.incrementAndGet();
        recentParameters.addLast(parameters.substring(0, Math.min(parameters.length(), MAX_RECORDED_LENGTH)));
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
            // The output is logged by lines.
            value.lines()
                    .map(String::strip)
                    .filter(line -> line.equals(value) || line.chars().anyMatch(Character::isLetterOrDigit))
                    .forEach(line -> referencesByText.put(line, reference));
            return value;
        } catch (NoSuchFileException e) {
            throw new IOException("secret_directory has no file for " + reference, e);
        } catch (IOException | IllegalArgumentException e) {
            throw new IOException("cannot read " + reference + ": " + e.getMessage(), e);
        }
    }
}
