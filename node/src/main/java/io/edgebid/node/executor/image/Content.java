package io.edgebid.node.executor.image;

import io.edgebid.node.config.ProcessExecutorConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What a site fetches once: an image with all of its blobs, or an artifact. */
interface Content {
    /** Gets a blob that the directory lacks. */
    interface BlobSource {
        void fetchBlob(String sha256) throws IOException, InterruptedException;
    }

    /** Names it among the nodes of a site. */
    String getId();

    /** Visits each of its blobs, and reads one only after it has visited it. */
    void visitBlobs(BlobDirectory blobs, BlobSource visitor) throws IOException, InterruptedException;

    /** Gets the missing blobs from its registry or URL. */
    void fetchFromSource(BlobDirectory blobs, Path temporaryDirectory) throws IOException, InterruptedException;

    static List<Content> listContent(ProcessExecutorConfig.Model model) {
        return Stream.<Content>concat(
                        Stream.ofNullable(model.findImage()).map(ImageContent::new),
                        model.listArtifacts().stream().map(ArtifactContent::new))
                .toList();
    }

    default boolean isStored(BlobDirectory blobs) throws InterruptedException {
        try {
            visitBlobs(blobs, sha256 -> Files.size(blobs.getBlob(sha256)));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
