package io.edgebid.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A real registry on loopback, with images of busybox that umoci builds and skopeo pushes. */
public final class LocalRegistry implements AutoCloseable {
    private static final Pattern ADDRESS = Pattern.compile("listening on (127[.\\d]+:\\d+)");

    private final Path directory;
    private final Process process;
    private final String address;

    public LocalRegistry(Path directory) throws IOException, InterruptedException {
        List.of("docker-registry", "skopeo", "umoci", "busybox", "curl").forEach(Prerequisites::requireProgram);
        this.directory = Files.createDirectories(directory);
        Files.writeString(
                directory.resolve("registry.yml"),
                "{version: 0.1, storage: {filesystem: {rootdirectory: storage}}, http: {addr: '127.0.0.1:0'}}");
        process = new ProcessBuilder("docker-registry", "serve", "registry.yml")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("registry.log").toFile())
                .start();
        Matcher match = ADDRESS.matcher("");
        while (!match.reset(readLog()).find()) {
            if (process.waitFor(Duration.ofMillis(20))) {
                throw new IOException("the registry exited: " + readLog());
            }
        }
        address = match.group(1);
    }

    public String getAddress() {
        return address;
    }

    /** Returns the reference of an image whose command is {@code script}. {@code format} is oci or v2s2. All share their first layer. */
    public String pushImage(String repository, String format, String script) throws IOException, InterruptedException {
        String steps = """
                if [ ! -d layout ]; then
                  mkdir -p base/bin base/etc; cp "$(command -v busybox)" base/bin
                  for name in sh cat echo sleep ls nc; do ln -s busybox base/bin/$name; done
                  umoci init --layout layout; umoci new --image layout:base; umoci insert --rootless --image layout:base base /
                fi
                mkdir -p -m 700 app; printf %s "$3" >app/run; chmod 600 app/run
                umoci insert --rootless --image layout:base --tag next app /app
                umoci config --image layout:next --config.entrypoint sh --config.cmd run --config.workingdir /app --config.env 'GREETING=from the image'
                skopeo copy -q --format $2 --digestfile digest --dest-tls-verify=false oci:layout:next docker://$1
                """;
        Process build = new ProcessBuilder("sh", "-ec", steps, "sh", address + "/" + repository, format, script)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(build.getInputStream().readAllBytes(), UTF_8);
        if (build.waitFor() != 0) {
            throw new IOException("cannot build the image: " + output);
        }
        return address + "/" + repository + "@"
                + Files.readString(directory.resolve("digest")).strip();
    }

    /** Returns how often the shared layer, which alone has over 100 KB, was downloaded. */
    public long countBaseDownloads() throws IOException {
        return Pattern.compile("\"GET /v2/\\S+/blobs/\\S+ HTTP/1.1\" 200 \\d{6,} ")
                .matcher(readLog())
                .results()
                .count();
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    private String readLog() throws IOException {
        return Files.readString(directory.resolve("registry.log"));
    }
}
