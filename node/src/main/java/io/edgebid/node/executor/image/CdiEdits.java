package io.edgebid.node.executor.image;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.VersionedFiles;
import io.edgebid.node.executor.sandbox.Namespaces;
import io.edgebid.node.executor.sandbox.SandboxSpec.Kind;
import io.edgebid.node.executor.sandbox.SandboxSpec.Mount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the specifications of the Container Device Interface add to a container for its devices. */
record CdiEdits(List<Mount> mounts, Map<String, String> environment, List<List<String>> hooks) {
    private static final int DEFAULT_HOOK_TIMEOUT_S = 60;

    /** Blocks. A machine without any specification has no device that needs one. A later directory overrides an earlier one. */
    static CdiEdits readEdits(List<Path> directories, List<String> deviceIds) throws IOException {
        CdiEdits edits = new CdiEdits(new ArrayList<>(), new LinkedHashMap<>(), new ArrayList<>());
        List<JsonNode> specifications = deviceIds.isEmpty() ? List.of() : readSpecifications(directories);
        Set<JsonNode> applied = new HashSet<>();
        for (String id : specifications.isEmpty() ? List.<String>of() : deviceIds) {
            Map<String, JsonNode> specificationsByKind = new TreeMap<>();
            specifications.stream()
                    .filter(specification -> findDevice(specification, id).isPresent())
                    .forEach(specification ->
                            specificationsByKind.put(specification.path("kind").asText(), specification));
            if (specificationsByKind.size() != 1) {
                throw new IOException("expected one kind with the device %s in the CDI specifications of %s, got %s"
                        .formatted(id, directories, specificationsByKind.keySet()));
            }
            JsonNode specification = specificationsByKind.values().iterator().next();
            if (applied.add(specification)) {
                edits.addEdits(specification.path("containerEdits"));
            }
            edits.addEdits(findDevice(specification, id).orElseThrow().path("containerEdits"));
        }
        return edits;
    }

    private static List<JsonNode> readSpecifications(List<Path> directories) throws IOException {
        List<JsonNode> specifications = new ArrayList<>();
        for (Path directory : directories.stream().filter(Files::isDirectory).toList()) {
            try (Stream<Path> files = Files.list(directory)) {
                files.filter(file -> file.toString().matches(".*\\.(json|yaml)"))
                        .sorted()
                        .forEach(file -> specifications.add(VersionedFiles.readUnversioned(file, JsonNode.class)));
            } catch (InvalidInputException e) {
                throw new IOException(e.getMessage(), e);
            }
        }
        return specifications;
    }

    private static Optional<JsonNode> findDevice(JsonNode specification, String id) {
        return specification
                .path("devices")
                .valueStream()
                .filter(device -> device.path("name").asText().equals(id))
                .findFirst();
    }

    private static List<String> listTexts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    private void addEdits(JsonNode edits) throws IOException {
        ContainerPlanner.addVariables(environment, edits.path("env"));
        for (JsonNode node : edits.path("deviceNodes")) {
            mounts.add(new Mount(
                    Kind.WRITABLE,
                    node.path("path").asText(),
                    node.path("hostPath").asText()));
        }
        for (JsonNode mount : edits.path("mounts")) {
            Kind kind = listTexts(mount.path("options")).contains("ro") ? Kind.READ_ONLY : Kind.WRITABLE;
            mounts.add(new Mount(
                    kind,
                    mount.path("containerPath").asText(),
                    mount.path("hostPath").asText()));
        }
        for (JsonNode hook : edits.path("hooks")) {
            if (!hook.path("hookName").asText().equals("createContainer")) {
                throw new IOException(
                        "expected only createContainer hooks in a CDI specification, got " + hook.path("hookName"));
            }
            List<String> command = new ArrayList<>(List.of(
                    Namespaces.findProgram("timeout"),
                    "--signal=KILL",
                    hook.path("timeout").asText("" + DEFAULT_HOOK_TIMEOUT_S),
                    Namespaces.findProgram("env")));
            command.addAll(listTexts(hook.path("env")));
            command.add(hook.path("path").asText());
            listTexts(hook.path("args")).stream().skip(1).forEach(command::add);
            hooks.add(command);
        }
    }
}
