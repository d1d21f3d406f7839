package io.edgebid.install;

import static java.util.stream.Collectors.toSet;

import io.edgebid.api.ClientConfig;
import io.edgebid.api.json.Json;
import io.edgebid.api.json.VersionedFiles;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.install.Inventory.Member;
import io.edgebid.node.config.DirectoryFile;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.node.config.UnitFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The output of {@code city init}. The state is saved before the files that derive from it, so the next command
 * completes an interrupted one with the same secrets.
 */
public record CityDirectory(Path root) {
    private static final String STATE_FILE_NAME = "secrets.json";
    private static final String PENDING_DIRECTORY_NAME = "pending";
    private static final String LOCK_FILE_NAME = "city.lock";
    /** Exists while the generated files may differ from the state. */
    private static final String INCOMPLETE_FILE_NAME = "incomplete";

    /** What {@link #applyInventory} does beyond the default. */
    public enum Option {
        /** Skips the checks that protect a running city and its data. */
        FORCE,
        /** Tells all sites of the added machines. */
        UPDATE_ALL_SITES
    }

    /**
     * Creates or updates the directory.
     *
     * @param replaced machines whose certificates to revoke although their host is unchanged
     */
    public InventoryChange applyInventory(Inventory inventory, Set<String> replaced, Set<Option> options)
            throws IOException {
        boolean force = options.contains(Option.FORCE);
        if (!Files.exists(root.resolve(STATE_FILE_NAME))) {
            if (!force) {
                checkNoLocalData(inventory);
            }
            return createCity(inventory, replaced);
        }
        try (FileChannel _ = acquireLock()) {
            CityState state = readState();
            completeFiles(state);
            InventoryChange change =
                    InventoryChange.compareMembers(state.inventory().listMembers(), inventory.listMembers(), replaced);
            if (!force) {
                change.checkSafety(state, inventory);
                new RemovalCheck(new MachineSurvey(this, state), change.listRevoked()).checkSites(inventory);
            }
            CityState next = state.applyInventory(inventory, change.listRevoked());
            return change.withChanged(writeFiles(
                    options.contains(Option.UPDATE_ALL_SITES)
                            ? next.withDirectoryRevisions(Map.of())
                            : new DirectoryRevisions(state).assignRevisions(next)));
        }
    }

    /** Sees only this host. Elsewhere the node refuses the data of another city. */
    private static void checkNoLocalData(Inventory inventory) throws IOException {
        for (Member member : inventory.listMembers()) {
            Path data = member.getDataDirectory();
            if (Files.exists(data) && (!Files.isReadable(data) || !FileTrees.isMissingOrEmpty(data))) {
                throw new IllegalArgumentException(data + " holds the data of an earlier city: pass that city's"
                        + " directory as --dir, or delete the data or choose another data_directory for a new city");
            }
        }
    }

    private InventoryChange createCity(Inventory inventory, Set<String> replaced) throws IOException {
        InventoryChange change = InventoryChange.compareMembers(List.of(), inventory.listMembers(), replaced);
        Files.createDirectories(root);
        try (FileChannel _ = acquireLock()) {
            for (String name : List.of("machines", "clients", NodeFiles.DIRECTORY_FILE_NAME)) {
                if (Files.exists(root.resolve(name))) {
                    throw new IllegalArgumentException(root + " has " + name + " but no " + STATE_FILE_NAME
                            + ": restore that file, or choose another directory for a new city");
                }
            }
            return change.withChanged(writeFiles(CityState.create(inventory)));
        }
    }

    /** Returns the machines whose files have changed. */
    public List<String> replaceState(CityState expected, CityState replacement) throws IOException {
        try (FileChannel _ = acquireLock()) {
            if (!readState().equals(expected)) {
                throw new IOException(root + " was changed by another command; repeat this one");
            }
            return writeFiles(new DirectoryRevisions(expected).assignRevisions(replacement));
        }
    }

    /** Returns the state, after generating any of its files that an interrupted command has left out. */
    public CityState recoverState() throws IOException {
        CityState state = readState();
        if (!Files.exists(root.resolve(INCOMPLETE_FILE_NAME))) {
            return state;
        }
        try (FileChannel _ = acquireLock()) {
            CityState current = readState();
            completeFiles(current);
            return current;
        }
    }

    private void completeFiles(CityState state) throws IOException {
        if (Files.exists(root.resolve(INCOMPLETE_FILE_NAME))) {
            var _ = writeFiles(state);
        }
    }

    public CityState readState() {
        if (!Files.exists(root.resolve(STATE_FILE_NAME))) {
            throw new IllegalArgumentException(
                    root + " is not a directory of 'city init': it has no " + STATE_FILE_NAME);
        }
        return VersionedFiles.read(root.resolve(STATE_FILE_NAME), CityState.class, CityState.VERSION);
    }

    public Path getMachineDirectory(Member member) {
        return root.resolve("machines", member.getName());
    }

    /** It has a file for each machine whose files have changed since the operator deleted that one. */
    public Path getPendingDirectory() {
        return root.resolve(PENDING_DIRECTORY_NAME);
    }

    private FileChannel acquireLock() throws IOException {
        return LockFiles.acquireLock(root, LOCK_FILE_NAME);
    }

    /** Returns the machines whose files have changed. */
    private List<String> writeFiles(CityState state) throws IOException {
        // An interrupted command may have changed a machine's files without listing it.
        boolean interrupted = Files.exists(root.resolve(INCOMPLETE_FILE_NAME));
        SecretFiles.writePublic(root.resolve(INCOMPLETE_FILE_NAME), "");
        SecretFiles.writeSecret(root.resolve(STATE_FILE_NAME), Json.toPrettyText(state) + "\n");
        DirectoryRevisions revisions = new DirectoryRevisions(state);
        Path latestFile = root.resolve(NodeFiles.DIRECTORY_FILE_NAME);
        writeDirectory(latestFile, revisions.createDirectory(revisions.findLatestRevision()));
        Map<Integer, Path> filesByRevision = new HashMap<>(Map.of(revisions.findLatestRevision(), latestFile));
        Files.createDirectories(getPendingDirectory());
        String authorities = state.formatAuthorities();
        List<String> changed = new ArrayList<>();
        for (Inventory.SiteEntry site : state.inventory().sites()) {
            int revision = revisions.findRevision(site);
            for (Member member : state.inventory().listMembers(site)) {
                Path directory = getMachineDirectory(member);
                List<Object> previousFiles = listFileKeys(directory);
                writeMachine(state, member, authorities);
                Path file = directory.resolve(NodeFiles.DIRECTORY_FILE_NAME);
                Path shared = filesByRevision.putIfAbsent(revision, file);
                if (shared == null) {
                    writeDirectory(file, revisions.createDirectory(revision));
                } else {
                    linkFile(file, shared);
                }
                if (interrupted || !listFileKeys(directory).equals(previousFiles)) {
                    changed.add(member.getName());
                    SecretFiles.writePublic(
                            getPendingDirectory().resolve(member.getName()),
                            "%s %s %s\n"
                                    .formatted(member.machine().host(), member.getConfigDirectory(), member.getUser()));
                }
            }
        }
        Set<String> names =
                state.inventory().listMembers().stream().map(Member::getName).collect(toSet());
        deleteOtherEntries(root.resolve("machines"), names);
        deleteOtherEntries(getPendingDirectory(), names);
        for (Role role : Role.values()) {
            writeClient(state, role);
        }
        Files.delete(root.resolve(INCOMPLETE_FILE_NAME));
        return changed;
    }

    private static void writeDirectory(Path file, DirectoryFile directory) throws IOException {
        SecretFiles.writePublic(file, Json.toText(directory) + "\n");
    }

    /** A changed file is always replaced, and so has another key or, if the key was used again, another time. */
    private static List<Object> listFileKeys(Path directory) throws IOException {
        List<Object> keys = new ArrayList<>();
        for (Path file : Files.exists(directory) ? FileTrees.listTree(directory) : List.<Path>of()) {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            if (attributes.isRegularFile()) {
                keys.add(Arrays.asList(file, attributes.fileKey(), attributes.lastModifiedTime()));
            }
        }
        return keys;
    }

    private void writeMachine(CityState state, Member member, String authorities) throws IOException {
        Path directory = getMachineDirectory(member);
        NodeFiles.Options options = new NodeFiles.Options(
                member.getDataDirectory().toString(),
                state.findPreviousDataDirectories(member),
                null,
                null,
                null,
                member.findProcessExecutor());
        new NodeFiles(directory, directory)
                .writeNode(member.getId(), member.machine().address(), state.getCredential(member), options);
        List<TokenFile.Entry> tokens = state.getTokens(member.site().id()).listAccepted().stream()
                .flatMap(accepted -> Stream.of(Role.values())
                        .flatMap(role ->
                                accepted.findToken(role).map(token -> TokenFile.Entry.of(role, token)).stream()))
                .toList();
        TokenFile.of(tokens).write(directory.resolve(NodeFiles.TOKEN_FILE_NAME));
        SecretFiles.writePublic(directory.resolve(NodeFiles.AUTHORITY_FILE_NAME), authorities);
        SecretFiles.writePublic(directory.resolve(UnitFile.NAME), SystemdUnit.formatUnit(member));
        SecretFiles.writePublic(directory.resolve(AppArmorProfile.FILE_NAME), AppArmorProfile.formatProfile(member));
    }

    /** Copies of the directory would take space in proportion to the square of the machine count. */
    private static void linkFile(Path link, Path target) throws IOException {
        if (!Files.exists(link) || Files.mismatch(link, target) >= 0) {
            Path newLink = link.resolveSibling(link.getFileName() + ".new");
            Files.deleteIfExists(newLink);
            Files.move(Files.createLink(newLink, target), link, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private void writeClient(CityState state, Role role) throws IOException {
        Path directory = root.resolve("clients", role.name().toLowerCase(Locale.ROOT));
        Path tokenDirectory = Files.createDirectories(directory.resolve("tokens"));
        SecretFiles.writePublic(directory.resolve(NodeFiles.AUTHORITY_FILE_NAME), state.formatAuthorities());
        List<ClientConfig.Site> sites = new ArrayList<>();
        for (Inventory.SiteEntry site : state.inventory().sites()) {
            Optional<String> token = state.getTokens(site.id()).active().findToken(role);
            if (token.isEmpty()) {
                continue;
            }
            Path tokenFile = tokenDirectory.resolve(site.id());
            SecretFiles.writeSecret(tokenFile, token.get() + "\n");
            SitePolicy policy = site.resolvePolicy(state.inventory().policy());
            sites.add(new ClientConfig.Site(
                    site.id(),
                    site.district(),
                    site.latitude(),
                    site.longitude(),
                    state.inventory().listMembers(site).stream()
                            .map(member -> member.machine().address().toApiUrl())
                            .toList(),
                    directory.relativize(tokenFile).toString(),
                    policy.failoverWitnesses(),
                    policy.inheritedOrigins()));
        }
        ClientConfig config =
                new ClientConfig(ClientConfig.VERSION, state.inventory().name(), NodeFiles.AUTHORITY_FILE_NAME, sites);
        SecretFiles.writePublic(directory.resolve(ClientConfig.FILE_NAME), Json.toPrettyText(config) + "\n");
        deleteOtherEntries(tokenDirectory, state.tokens().keySet());
    }

    private static void deleteOtherEntries(Path directory, Set<String> keptNames) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            for (Path entry : entries.toList()) {
                if (!keptNames.contains(entry.getFileName().toString())) {
                    FileTrees.deleteTree(entry);
                }
            }
        }
    }
}
