package io.edgebid.node.config;

import io.edgebid.api.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** A node's configuration file, the files that it names, and its systemd unit, which may be missing. */
public record ConfigFiles(List<Path> paths) {
    public static ConfigFiles of(Path file, NodeConfig config) {
        NodeConfig.Tls tls = config.tls();
        return new ConfigFiles(Stream.of(
                        file.getFileName().toString(),
                        config.directoryFile(),
                        config.apiTokenFile(),
                        tls.authorityFile(),
                        tls.certificateFile(),
                        tls.privateKeyFile(),
                        UnitFile.NAME)
                .map(file::resolveSibling)
                .toList());
    }

    /** Returns the SHA-256 digest of the contents, by which an operator sees which files a node has loaded. */
    public String computeDigest() throws IOException {
        MessageDigest digest = Sha256.createDigest();
        for (Path path : paths.stream().filter(Files::exists).toList()) {
            try (InputStream input = new DigestInputStream(Files.newInputStream(path), digest)) {
                input.transferTo(OutputStream.nullOutputStream());
            }
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Returns a value that changes whenever a file's content, owner or permissions do, without reading the files. */
    public List<Object> readAttributes() {
        return paths.stream().map(ConfigFiles::readFileAttributes).toList();
    }

    private static Object readFileAttributes(Path path) {
        try {
            return Files.readAttributes(path, "unix:ctime,ino,size");
        } catch (IOException e) {
            return e.toString();
        }
    }
}
