package io.edgebid.node.executor.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a {@link SandboxServer} builds and runs. It has an encoding of its own, since that small JVM loads no library.
 *
 * @param mounts each before those below it
 * @param storageMib the size of all private directories together
 * @param environment each as NAME=VALUE
 * @param groupIds those of a command that runs as nobody. Empty if it runs as the node's user
 */
public record SandboxSpec(
        List<Mount> mounts,
        long storageMib,
        String startDirectory,
        List<String> command,
        List<String> environment,
        List<Integer> groupIds) {
    enum Kind {
        READ_ONLY,
        WRITABLE,
        /** An empty, writable directory in memory. */
        PRIVATE,
        /** A read-only directory that has only the mounts below it. */
        SKELETON,
        LINK,
        PROC
    }

    /** {@code linkTarget} is empty unless it is a link. */
    record Mount(Kind kind, String path, String linkTarget) {}

    public void writeTo(DataOutputStream output) throws IOException {
        output.writeInt(mounts.size());
        for (Mount mount : mounts) {
            writeTexts(output, List.of(mount.kind().name(), mount.path(), mount.linkTarget()));
        }
        output.writeLong(storageMib);
        writeTexts(output, List.of(startDirectory));
        writeTexts(output, command);
        writeTexts(output, environment);
        writeTexts(output, groupIds.stream().map(String::valueOf).toList());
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
                readTexts(input).stream().map(Integer::valueOf).toList());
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
