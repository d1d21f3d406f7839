package io.edgebid.node.executor.image;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.proto.ContentState;
import io.edgebid.node.config.Artifact;
import io.edgebid.node.config.ImageReference;
import io.edgebid.node.config.ProcessExecutorConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/** The images and artifacts in a node's data directory. Every method may block, and is callable from any thread. */
public final class ContentStore {
    private final Path root;
    private final BlobDirectory blobs;
    private final SiteFetcher fetcher;
    private final Map<String, Object> locksById = new ConcurrentHashMap<>();
    /** A collection excludes every fetch. */
    private final ReadWriteLock collectionLock = new ReentrantReadWriteLock();

    /** It creates {@code root} only when it needs it. */
    public ContentStore(Path root) {
        this.root = root.toAbsolutePath();
        this.blobs = new BlobDirectory(this.root);
        this.fetcher = new SiteFetcher(blobs);
    }

    public SiteFetcher getFetcher() {
        return fetcher;
    }

    /** Returns the file of each artifact, by its path in the sandbox. */
    public Map<String, Path> mapArtifacts(List<Artifact> artifacts) throws IOException {
        Map<String, Path> filesByPath = new TreeMap<>();
        for (Artifact artifact : artifacts) {
            filesByPath.put(artifact.path(), blobs.getBlob(artifact.sha256()).toRealPath());
        }
        return filesByPath;
    }

    Path getCatalogFile() {
        return root.resolve("catalog");
    }

    /** It has {@code rootfs} and {@code config.json}, and exists only once they are whole. */
    Path getImageDirectory(ImageReference image) {
        return root.resolve("images").resolve(image.sha256());
    }

    /** Returns whether the model can run, and then offers its content to the site. */
    boolean openModel(ProcessExecutorConfig.Model model) throws InterruptedException {
        for (Content content : Content.listContent(model)) {
            if (!content.isStored(blobs)) {
                return false;
            }
            fetcher.setState(content.getId(), ContentState.CONTENT_STATE_STORED);
        }
        ImageReference image = model.findImage();
        return image == null || Files.exists(getImageDirectory(image));
    }

    void fetchModel(ProcessExecutorConfig.Model model, SitePeers peers) throws IOException, InterruptedException {
        collectionLock.readLock().lock();
        try {
            for (Content content : Content.listContent(model)) {
                synchronized (locksById.computeIfAbsent(content.getId(), _ -> new Object())) {
                    fetcher.fetchContent(content, peers);
                    if (content instanceof ImageContent image && !Files.exists(getImageDirectory(image.reference()))) {
                        unpackImage(image);
                    }
                }
            }
        } finally {
            collectionLock.readLock().unlock();
        }
    }

    /** Deletes all but the content of {@code models}. Returns false, and does nothing, during a fetch. */
    boolean collectGarbage(Supplier<List<ProcessExecutorConfig.Model>> models)
            throws IOException, InterruptedException {
        if (!collectionLock.writeLock().tryLock()) {
            return false;
        }
        try {
            Set<String> ids = new HashSet<>();
            Set<String> digests = new HashSet<>();
            for (Content content : models.get().stream()
                    .map(Content::listContent)
                    .flatMap(List::stream)
                    .toList()) {
                ids.add(content.getId());
                try {
                    content.visitBlobs(blobs, digests::add);
                } catch (IOException _) {
                    // It has no manifest yet, and so no layer.
                }
            }
            fetcher.retainContent(ids);
            locksById.clear();
            for (Path directory :
                    List.of(root.resolve("images"), blobs.getBlobRoot().resolve("sha256"), blobs.getTemporaryRoot())) {
                for (String name : requireNonNullElse(directory.toFile().list(), new String[0])) {
                    if (!digests.contains(name)) {
                        // A crash must not leave part of an image under its name.
                        Path temporary = blobs.createTemporaryDirectory();
                        Files.move(directory.resolve(name), temporary.resolve(name));
                        Programs.deleteTree(temporary);
                    }
                }
            }
            return true;
        } finally {
            collectionLock.writeLock().unlock();
        }
    }

    private void unpackImage(ImageContent image) throws IOException, InterruptedException {
        Path temporary = blobs.createTemporaryDirectory();
        try {
            image.unpackImage(blobs, temporary);
            Files.createDirectory(temporary.resolve(ContainerPlanner.STAGING_NAME));
            Files.createDirectories(root.resolve("images"));
            Files.move(temporary, getImageDirectory(image.reference()), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Programs.deleteTree(temporary);
        }
    }
}
