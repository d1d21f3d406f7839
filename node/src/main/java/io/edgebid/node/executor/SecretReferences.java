package io.edgebid.node.executor;

import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Replaces each {@code {secret:NAME}} in one task's parameters with a file of its model's {@code secret_directory}. */
final class SecretReferences {
    /** A name cannot leave the directory. Doubled braces are an escape. */
    private static final Pattern REFERENCE = Pattern.compile("\\{(\\{secret:\\w[\\w.-]*})}|\\{secret:(\\w[\\w.-]*)}");

    private final @Nullable Path directory;
    private final Map<String, String> referencesByValue = new ConcurrentHashMap<>();

    SecretReferences(@Nullable Path directory) {
        this.directory = directory;
    }

    /** Blocks. The files are read at each start, so a secret can be added or rotated while the node runs. */
    String resolveReferences(String parameters) throws IOException {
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
        for (Map.Entry<String, String> entry : referencesByValue.entrySet()) {
            redacted = redacted.replace(entry.getKey(), entry.getValue());
        }
        return redacted;
    }

    private String readSecret(String reference, String name) throws IOException {
        if (directory == null) {
            throw new IOException("parameters refer to " + reference + ", but the model has no secret_directory");
        }
        try {
            String value = SecretFiles.readSecret(directory.resolve(name));
            if (!value.isEmpty()) {
                referencesByValue.put(value, reference);
            }
            return value;
        } catch (NoSuchFileException e) {
            throw new IOException("secret_directory has no file for " + reference, e);
        } catch (IOException | IllegalArgumentException e) {
            throw new IOException("cannot read " + reference + ": " + e.getMessage(), e);
        }
    }
}
