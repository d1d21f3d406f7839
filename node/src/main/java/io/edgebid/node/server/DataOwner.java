package io.edgebid.node.server;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.tls.CityIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The node and city to which a data directory belongs, as its files {@code node-id} and {@code city-id} record them.
 *
 * @param cityIds of all trusted authorities, which differ only while an authority without an id is being replaced
 */
record DataOwner(NodeId node, List<String> cityIds) {
    private static final String NODE_FILE_NAME = "node-id";
    private static final String CITY_FILE_NAME = "city-id";

    /** Records this owner, unless {@code directory} has another. */
    void claimDirectory(Path directory) throws IOException {
        List<String> storedNode = readLines(directory.resolve(NODE_FILE_NAME));
        if (!storedNode.isEmpty() && !isSameNode(storedNode)) {
            throw new InvalidInputException(
                    directory, "the data directory belongs to node " + storedNode.getFirst() + ", not " + node);
        }
        Path cityFile = directory.resolve(CITY_FILE_NAME);
        List<String> storedIds = readLines(cityFile);
        if (!storedNode.isEmpty() && !isSameCity(storedIds)) {
            throw new InvalidInputException(
                    directory,
                    "the data directory belongs to another city than the node's authority: use that city's files, or"
                            + " delete the directory. To keep its data in this city, write \"" + cityIds.getFirst()
                            + "\" to " + cityFile);
        }
        // First, since a directory with only a node id counts as older than city ids.
        writeLines(
                cityFile,
                Stream.concat(storedIds.stream(), cityIds.stream()).distinct().toList());
        writeLines(directory.resolve(NODE_FILE_NAME), List.of(node.toString()));
    }

    boolean ownsDirectory(Path directory) throws IOException {
        return isSameNode(readLines(directory.resolve(NODE_FILE_NAME)))
                && isSameCity(readLines(directory.resolve(CITY_FILE_NAME)));
    }

    private boolean isSameNode(List<String> storedNode) {
        return storedNode.equals(List.of(node.toString()));
    }

    /** A directory that is older than city ids can belong to any city that is as old. */
    private boolean isSameCity(List<String> storedIds) {
        return storedIds.isEmpty()
                ? !cityIds.stream().allMatch(CityIds::isGenerated)
                : !Collections.disjoint(storedIds, cityIds);
    }

    private static List<String> readLines(Path file) throws IOException {
        return Files.exists(file)
                ? DataFiles.readText(file)
                        .lines()
                        .filter(line -> !line.isBlank())
                        .toList()
                : List.of();
    }

    private static void writeLines(Path file, List<String> lines) throws IOException {
        SecretFiles.writeSecret(file, String.join("\n", lines) + "\n");
    }
}
