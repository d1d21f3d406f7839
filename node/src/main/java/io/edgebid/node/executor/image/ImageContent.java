package io.edgebid.node.executor.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgebid.api.Sha256;
import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.node.config.ImageReference;
import io.edgebid.node.executor.sandbox.TaskUser;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** An image of the OCI's or Docker's format, for this machine's architecture. skopeo fetches it, and umoci unpacks it. */
record ImageContent(ImageReference reference) implements Content {
    private static final String ARCHITECTURE = System.getProperty("os.arch").replace("aarch64", "arm64");
    private static final int MAX_MANIFEST_BYTES = 4 << 20;
    private static final String MANIFEST_TYPE = "application/vnd.oci.image.manifest.v1+json";

    @Override
    public String getId() {
        return reference.sha256() + "/" + ARCHITECTURE;
    }

    @Override
    public void visitBlobs(BlobDirectory blobs, BlobSource visitor) throws IOException, InterruptedException {
        visitor.fetchBlob(reference.sha256());
        String manifestSha256 = findManifest(blobs);
        visitor.fetchBlob(manifestSha256);
        for (String sha256 : listParts(readJson(blobs, manifestSha256))) {
            visitor.fetchBlob(sha256);
        }
    }

    /** skopeo verifies each blob, and skips those that the directory has, such as the layers of an earlier version. */
    @Override
    public void fetchFromSource(BlobDirectory blobs, Path temporaryDirectory) throws IOException, InterruptedException {
        Programs programs = new Programs(blobs);
        String repository = "docker://" + reference.getSource() + "@sha256:";
        String verifiesTls = "tls-verify=" + !reference.isLoopback();
        try {
            Path top = programs.runProgram(
                    temporaryDirectory,
                    List.of("skopeo", "inspect", "--raw", "--" + verifiesTls, repository + reference.sha256()));
            blobs.addBlob(top, reference.sha256());
            programs.runProgram(
                    temporaryDirectory,
                    List.of(
                            "skopeo",
                            "copy",
                            "--quiet",
                            "--preserve-digests",
                            "--remove-signatures",
                            "--src-" + verifiesTls,
                            "--dest-shared-blob-dir",
                            blobs.getBlobRoot().toString(),
                            repository + findManifest(blobs),
                            "oci:layout:image"));
        } catch (IOException e) {
            throw new IOException("cannot fetch " + reference.getSource() + ": " + e.getMessage(), e);
        }
    }

    /** Writes {@code rootfs} and {@code config.json} to {@code directory}. The tasks' user owns every file. */
    void unpackImage(BlobDirectory blobs, Path directory) throws IOException, InterruptedException {
        JsonNode manifest = readJson(blobs, findManifest(blobs));
        Path layout = directory.resolve("layout");
        Path layoutBlobs = Files.createDirectories(layout.resolve("blobs/sha256"));
        for (String sha256 : Set.copyOf(listParts(manifest))) {
            Files.createLink(layoutBlobs.resolve(sha256), blobs.getBlob(sha256));
        }
        // umoci reads only the OCI's media types. The blobs are the same.
        byte[] converted = Json.toText(manifest)
                .replace("application/vnd.docker.distribution.manifest.v2+json", MANIFEST_TYPE)
                .replace("vnd.docker.container.image.v1+json", "vnd.oci.image.config.v1+json")
                .replace("vnd.docker.image.rootfs.diff.tar.gzip", "vnd.oci.image.layer.v1.tar+gzip")
                .getBytes(UTF_8);
        String sha256 = HexFormat.of().formatHex(Sha256.createDigest().digest(converted));
        Files.write(layoutBlobs.resolve(sha256), converted);
        Files.writeString(layout.resolve("oci-layout"), "{\"imageLayoutVersion\":\"1.0.0\"}");
        Map<String, ?> entry = Map.of(
                "mediaType",
                MANIFEST_TYPE,
                "digest",
                "sha256:" + sha256,
                "size",
                converted.length,
                "annotations",
                Map.of("org.opencontainers.image.ref.name", "image"));
        Files.write(
                layout.resolve("index.json"), Json.toBytes(Map.of("schemaVersion", 2, "manifests", List.of(entry))));
        Programs programs = new Programs(blobs);
        programs.runProgram(
                directory, List.of("umoci", "raw", "unpack", "--rootless", "--image", "layout:image", "rootfs"));
        if (TaskUser.isSeparate()) {
            programs.runProgram(directory, List.of("chown", "-hR", TaskUser.NOBODY + ":" + TaskUser.NOBODY, "rootfs"));
        }
        Files.copy(blobs.getBlob(parseDigest(manifest.path("config"))), directory.resolve("config.json"));
        Programs.deleteTree(layout);
        programs.runProgram(directory, List.of("sync", "--file-system", "."));
    }

    /** Returns the digest of this architecture's manifest, which is the image's own unless that is of an index. */
    private String findManifest(BlobDirectory blobs) throws IOException {
        JsonNode top = readJson(blobs, reference.sha256());
        for (JsonNode entry : top.path("manifests")) {
            JsonNode platform = entry.path("platform");
            if (platform.path("os").asText().equals("linux")
                    && platform.path("architecture").asText().equals(ARCHITECTURE)) {
                return parseDigest(entry);
            }
        }
        if (top.has("manifests")) {
            throw new IOException("the image has no manifest for linux/" + ARCHITECTURE);
        }
        return reference.sha256();
    }

    private static List<String> listParts(JsonNode manifest) {
        return Stream.concat(
                        Stream.of(manifest.path("config")),
                        manifest.path("layers").valueStream())
                .map(ImageContent::parseDigest)
                .toList();
    }

    private static String parseDigest(JsonNode descriptor) {
        return descriptor.path("digest").asText().replaceFirst("^sha256:", "");
    }

    private static JsonNode readJson(BlobDirectory blobs, String sha256) throws IOException {
        try (InputStream input = Files.newInputStream(blobs.getBlob(sha256))) {
            return Json.parse(input.readNBytes(MAX_MANIFEST_BYTES), JsonNode.class, "manifest " + sha256);
        } catch (InvalidInputException e) {
            throw new IOException(e.getMessage(), e);
        }
    }
}
