package io.edgebid.node.executor.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link SandboxServer} builds and runs. It has an encoding of its own, since that small JVM loads no library.
 *
 * @param mounts each before those below it
 * @param storageMib the size of all private directories together
 * @param environment each as NAME=VALUE
 * @param groupIds those of a command that runs as nobody. Empty if it runs as the node's user
 * @param image null if the root is empty and read-only
 */
public record SandboxSpec(
        List<Mount> mounts,
        long storageMib,
        String startDirectory,
        List<String> command,
        List<String> environment,
        List<Integer> groupIds,
        @Nullable Image image) {
    public enum Kind {
        READ_ONLY,
        WRITABLE,
        /** An empty, writable directory in memory. */
        PRIVATE,
        /** A read-only directory that has only the mounts below it. */
        SKELETON,
        LINK,
        PROC
    }

    /** {@code source} is a link's target, or the path on the host if that is not {@code path}. */
    public record Mount(Kind kind, String path, String source) {
        String getHostPath() {
            return source.isEmpty() ? path : source;
        }
    }

    /**
     * A root that has the files of {@code rootDirectory}. What the command changes there is private.
     *
     * @param stagingDirectory an empty directory of the host, which is the OCI bundle of the hooks
     * @param hooks each is a command that runs with the host's root, once the sandbox has its mounts
     * @param hookInput the container's state, as the OCI defines it
     */
    public record Image(String rootDirectory, String stagingDirectory, List<List<String>> hooks, String hookInput) {}

    /** Adds read-only files of the host, by their paths in the sandbox. */
    public SandboxSpec withFiles(Map<String, Path> filesByPath) {
        List<Mount> extended = new ArrayList<>(mounts);
        filesByPath.forEach((path, file) -> extended.add(new Mount(Kind.READ_ONLY, path, file.toString())));
        return new SandboxSpec(extended, storageMib, startDirectory, command, environment, groupIds, image);
    }

    public void writeTo(DataOutputStream output) throws IOException {
        output.writeInt(mounts.size());
        for (Mount mount : mounts) {
            writeTexts(output, List.of(mount.kind().name(), mount.path(), mount.source()));
        }
        output.writeLong(storageMib);
        writeTexts(output, List.of(startDirectory));
        writeTexts(output, command);
        writeTexts(output, environment);
        writeTexts(output, groupIds.stream().map(String::valueOf).toList());
        output.writeBoolean(image != null);
        if (image != null) {
            writeTexts(output, List.of(image.rootDirectory(), image.stagingDirectory(), image.hookInput()));
            output.writeInt(image.hooks().size());
            for (List<String> hook : image.hooks()) {
                writeTexts(output, hook);
            }
        }
    }

    static SandboxSpec readFrom(DataInputStream input) throws IOException {
        List<Mount> mounts = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            List<String> fields = readTexts(input);
            mounts.add(new Mount(Kind.valueOf(fields.get(0)), fields.get(1), fields.get(2)));
        }
        return new SandboxSpec(
                mounts,
                input.readLong(),
                readTexts(input).getFirst(),
                readTexts(input),
                readTexts(input),
                readTexts(input).stream().map(Integer::valueOf).toList(),
                input.readBoolean() ? readImage(input) : null);
    }

    private static Image readImage(DataInputStream input) throws IOException {
        List<String> fields = readTexts(input);
        List<List<String>> hooks = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            hooks.add(readTexts(input));
        }
        return new Image(fields.get(0), fields.get(1), hooks, fields.get(2));
    }

    static void writeTexts(DataOutputStream output, List<String> texts) throws IOException {
        output.writeInt(texts.size());
        for (String text : texts) {
            byte[] bytes = text.getBytes(UTF_8);
            output.writeInt(bytes.length);
            output.write(bytes);
        }
    }

    static List<String> readTexts(DataInputStream input) throws IOException {
        List<String> texts = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            texts.add(new String(input.readNBytes(input.readInt()), UTF_8));
        }
        return texts;
    }
}
