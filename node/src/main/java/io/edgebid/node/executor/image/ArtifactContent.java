package io.edgebid.node.executor.image;

import io.edgebid.api.json.Json;
import io.edgebid.node.config.Artifact;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One file, which curl fetches. */
record ArtifactContent(Artifact artifact) implements Content {
    @Override
    public String getId() {
        return artifact.sha256();
    }

    @Override
    public void visitBlobs(BlobDirectory blobs, BlobSource visitor) throws IOException, InterruptedException {
        visitor.fetchBlob(artifact.sha256());
    }

    /** A later attempt continues where this one broke off. */
    @Override
    public void fetchFromSource(BlobDirectory blobs, Path temporaryDirectory) throws IOException, InterruptedException {
        Path partial = blobs.getTemporaryRoot().resolve(artifact.sha256());
        long previousBytes = partial.toFile().length();
        // In a file, since the query may have a credential that ps would show.
        Files.writeString(temporaryDirectory.resolve("options"), "url = " + Json.toText(artifact.url()));
        try {
            new Programs(blobs)
                    .runProgram(
                            temporaryDirectory,
                            List.of(
                                    "curl",
                                    "--silent",
                                    "--show-error",
                                    "--fail",
                                    "--location",
                                    "--globoff",
                                    "--netrc-optional",
                                    "--proto",
                                    "=http,https",
                                    "--continue-at",
                                    "-",
                                    "--output",
                                    partial.toString(),
                                    "--config",
                                    "options"));
            blobs.addBlob(partial, artifact.sha256());
        } catch (IOException e) {
            // Without progress, the server may lack ranges. Near a full disk, the node needs the room.
            if (partial.toFile().length() == previousBytes || !blobs.hasFreeSpace(0)) {
                Files.deleteIfExists(partial);
            }
            throw new IOException("cannot fetch " + artifact.getSource() + ": " + e.getMessage(), e);
        }
    }
}
