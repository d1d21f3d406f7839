package io.edgebid.install;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.edgebid.api.CertificateIdentity;
import io.edgebid.api.Revocations;
import io.edgebid.install.Inventory.Member;
import io.edgebid.install.RotatingSecret.Stage;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.node.tls.CertificateAuthority;
import io.edgebid.node.tls.Credential;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A city's latest inventory and all of its secrets. Every generated file is a function of this value.
 *
 * @param tokens by site id
 * @param machines by {@code SITE.INDEX}; a removed machine stays, so that a reused index gets a higher generation
 * @param previousDataDirectories the earlier values of {@code data_directory}; null if there are none
 * @param directoryRevisions by {@code SITE.INDEX}, those {@link DirectoryRevisions} that are above 0; null if there are none
 */
public record CityState(
        int version,
        Inventory inventory,
        RotatingSecret<Credential> authority,
        Map<String, RotatingSecret<SiteTokens>> tokens,
        Map<String, MachineState> machines,
        @Nullable List<String> previousDataDirectories,
        @Nullable Map<String, Integer> directoryRevisions) {
    static final int VERSION = 1;

    /**
     * One token for each role.
     *
     * @param gateway null in tokens from before release 0.6.0, whose nodes would reject that role in their files
     * @param admin the same
     */
    public record SiteTokens(
            String operator,
            String readOnly,
            @Nullable String gateway,
            @Nullable String admin) {
        static SiteTokens generate() {
            return new SiteTokens(
                    TokenFile.generateToken(),
                    TokenFile.generateToken(),
                    TokenFile.generateToken(),
                    TokenFile.generateToken());
        }

        Optional<String> findToken(Role role) {
            return Optional.ofNullable(
                    switch (role) {
                        case READ_ONLY -> readOnly;
                        case GATEWAY -> gateway;
                        case OPERATOR -> operator;
                        case ADMIN -> admin;
                    });
        }

        @Override
        public String toString() {
            return "SiteTokens[redacted]";
        }
    }

    /**
     * A machine's certificate.
     *
     * @param minGeneration certificates of lower generations are revoked
     * @param credential of {@code generation}; null until it is issued, and for a removed machine
     */
    public record MachineState(
            int generation, int minGeneration, @Nullable Credential credential) {
        MachineState revokeCertificates() {
            return credential == null ? this : new MachineState(generation + 1, generation + 1, null);
        }

        /** Certificates of one authority need no preparation. */
        MachineState advanceTo(Stage stage) {
            return switch (stage) {
                case PREPARE -> this;
                case ACTIVATE ->
                    credential == null || (isRotating() && !credential.hasExpired())
                            ? this
                            : new MachineState(generation + 1, minGeneration, null);
                case FINISH -> new MachineState(generation, generation, credential);
            };
        }

        boolean isRotating() {
            return generation > minGeneration;
        }
    }

    public CityState {
        tokens = new TreeMap<>(tokens);
        machines = new TreeMap<>(machines);
    }

    /** Creates a state in which all sites have the same directory. */
    public CityState(
            int version,
            Inventory inventory,
            RotatingSecret<Credential> authority,
            Map<String, RotatingSecret<SiteTokens>> tokens,
            Map<String, MachineState> machines,
            @Nullable List<String> previousDataDirectories) {
        this(version, inventory, authority, tokens, machines, previousDataDirectories, null);
    }

    static CityState create(Inventory inventory) {
        return new CityState(
                        VERSION,
                        inventory,
                        RotatingSecret.of(CertificateAuthority.generate().getCredential()),
                        Map.of(),
                        Map.of(),
                        null)
                .issueMissingSecrets();
    }

    /** Keeps every secret, except those of the {@code revoked} machines and of removed sites. */
    CityState applyInventory(Inventory newInventory, Set<String> revoked) {
        List<String> previous = Stream.concat(
                        Stream.ofNullable(previousDataDirectories).flatMap(List::stream),
                        Stream.of(inventory.getDataRoot().toString()))
                .filter(path -> !path.equals(newInventory.getDataRoot().toString()))
                .toList();
        CityState state =
                new CityState(VERSION, newInventory, authority, tokens, machines, previous.isEmpty() ? null : previous);
        state.machines.replaceAll((name, machine) -> revoked.contains(name) ? machine.revokeCertificates() : machine);
        Map<String, Integer> siteMinimums = findSiteMinGenerations();
        Map<String, Integer> siteGenerations = findSiteMinimums(MachineState::generation);
        for (Member member : newInventory.listMembers()) {
            String siteId = member.site().id();
            MachineState machine = state.getMachine(member);
            if (machine.credential == null) {
                // An added machine joins its site's generation, and any rotation in progress.
                state.machines.put(
                        member.getName(),
                        new MachineState(
                                Math.max(machine.generation, siteGenerations.getOrDefault(siteId, 0)),
                                Math.max(machine.minGeneration, siteMinimums.getOrDefault(siteId, 0)),
                                null));
            }
        }
        return state.issueMissingSecrets();
    }

    Map<String, Integer> getDirectoryRevisions() {
        return directoryRevisions == null ? Map.of() : directoryRevisions;
    }

    CityState withDirectoryRevisions(Map<String, Integer> revisions) {
        return new CityState(
                VERSION,
                inventory,
                authority,
                tokens,
                machines,
                previousDataDirectories,
                revisions.isEmpty() ? null : new TreeMap<>(revisions));
    }

    public CityState rotateAuthority(Stage stage) {
        CityState state = new CityState(
                VERSION,
                inventory,
                authority.advanceTo(stage, this::generateNextAuthority),
                tokens,
                machines,
                previousDataDirectories,
                directoryRevisions);
        if (!state.authority.active().equals(authority.active())) {
            state.machines.replaceAll(
                    (_, machine) -> new MachineState(machine.generation, machine.minGeneration, null));
        }
        return state.issueMissingSecrets();
    }

    public CityState rotateCertificates(Stage stage, Predicate<String> isSiteSelected) {
        CityState state = new CityState(
                VERSION, inventory, authority, tokens, machines, previousDataDirectories, directoryRevisions);
        for (Member member : inventory.listMembers()) {
            if (isSiteSelected.test(member.site().id())) {
                state.machines.put(member.getName(), getMachine(member).advanceTo(stage));
            }
        }
        return state.issueMissingSecrets();
    }

    public CityState rotateTokens(Stage stage, Predicate<String> isSiteSelected) {
        CityState state = new CityState(
                VERSION, inventory, authority, tokens, machines, previousDataDirectories, directoryRevisions);
        state.tokens.replaceAll((site, secret) -> {
            try {
                return isSiteSelected.test(site) ? secret.advanceTo(stage, SiteTokens::generate) : secret;
            } catch (IllegalArgumentException error) {
                throw new IllegalArgumentException(
                        "tokens of site %s: %s; --site selects the sites of a stage"
                                .formatted(site, error.getMessage()),
                        error);
            }
        });
        return state;
    }

    /** Returns the arguments of {@code city rotate} that continue each rotation in progress. */
    public List<String> listPendingStages() {
        Map<String, List<String>> sitesByStage = new TreeMap<>();
        for (Inventory.SiteEntry site : inventory.sites()) {
            boolean rotating =
                    inventory.listMembers(site).stream().map(this::getMachine).anyMatch(MachineState::isRotating);
            addStage(sitesByStage, "authority", authority.findNextStage(), site.id());
            addStage(sitesByStage, "certificates", rotating ? Stage.FINISH : null, site.id());
            addStage(sitesByStage, "tokens", getTokens(site.id()).findNextStage(), site.id());
        }
        List<String> stages = new ArrayList<>();
        sitesByStage.forEach((stage, sites) -> stages.add(
                sites.size() == inventory.sites().size() ? stage : stage + " --site " + String.join(",", sites)));
        return stages;
    }

    private static void addStage(
            Map<String, List<String>> sitesByStage, String secret, @Nullable Stage stage, String siteId) {
        if (stage != null) {
            sitesByStage
                    .computeIfAbsent(secret + " " + stage.name().toLowerCase(Locale.ROOT), _ -> new ArrayList<>())
                    .add(siteId);
        }
    }

    public RotatingSecret<SiteTokens> getTokens(String siteId) {
        return requireNonNull(tokens.get(siteId));
    }

    /** Returns the authority file: the {@link Revocations}, and the certificates of the trusted authorities in PEM format. */
    public String formatAuthorities() {
        return listRevocations().formatLines()
                + String.join(
                        "",
                        authority.listAccepted().stream()
                                .map(Credential::certificate)
                                .toList());
    }

    /** Lists a machine only if it differs from its site, so that an added one changes no other site's files. */
    private Revocations listRevocations() {
        Map<String, Integer> siteMinimums = findSiteMinGenerations();
        Map<String, Integer> minimums = new HashMap<>();
        siteMinimums.forEach((site, minimum) -> minimums.put(Revocations.formatSitePattern(site), minimum));
        minimums.values().removeIf(minimum -> minimum == 0);
        machines.forEach((name, machine) -> {
            if (machine.minGeneration > siteMinimums.getOrDefault(parseSiteId(name), 0)) {
                minimums.put(
                        new CertificateIdentity(parseSiteId(name), parseIndex(name)).formatUri(),
                        machine.minGeneration);
            }
        });
        return new Revocations(minimums);
    }

    /** Returns the lowest valid generation among each site's machines. It never falls, since an added one starts there. */
    Map<String, Integer> findSiteMinGenerations() {
        return findSiteMinimums(MachineState::minGeneration);
    }

    private Map<String, Integer> findSiteMinimums(Function<MachineState, Integer> getValue) {
        return inventory.listMembers().stream()
                .collect(toMap(member -> member.site().id(), member -> getValue.apply(getMachine(member)), Math::min));
    }

    public Credential getCredential(Member member) {
        return requireNonNull(getMachine(member).credential);
    }

    public Instant findEarliestExpiry() {
        return inventory.listMembers().stream()
                .map(member -> getCredential(member).parseExpiry())
                .min(Instant::compareTo)
                .orElseThrow();
    }

    /** Returns where the machine's data may still be, or null if {@code data_directory} has never changed. */
    @Nullable
    List<String> findPreviousDataDirectories(Member member) {
        return previousDataDirectories == null
                ? null
                : previousDataDirectories.stream()
                        .map(root -> root + "/" + member.getName())
                        .toList();
    }

    public boolean hasExpiredCertificate(Member member) {
        return getCredential(member).hasExpired();
    }

    /** Returns the site's machines that have had a certificate revoked, as every removed or replaced one has. */
    List<String> listEverRevoked(String siteId) {
        return machines.entrySet().stream()
                .filter(entry -> parseSiteId(entry.getKey()).equals(siteId) && entry.getValue().minGeneration > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    static String parseSiteId(String machineName) {
        return machineName.substring(0, machineName.lastIndexOf('.'));
    }

    static int parseIndex(String machineName) {
        return Integer.parseInt(machineName.substring(machineName.lastIndexOf('.') + 1));
    }

    MachineState getMachine(Member member) {
        return machines.getOrDefault(member.getName(), new MachineState(0, 0, null));
    }

    private CityState issueMissingSecrets() {
        CityState state = new CityState(
                VERSION, inventory, authority, Map.of(), machines, previousDataDirectories, directoryRevisions);
        for (Inventory.SiteEntry site : inventory.sites()) {
            state.tokens.put(site.id(), tokens.getOrDefault(site.id(), generateTokens()));
        }
        CertificateAuthority issuer = new CertificateAuthority(authority.active());
        for (Member member : inventory.listMembers()) {
            MachineState machine = getMachine(member);
            if (machine.credential == null) {
                Credential credential =
                        issuer.issueCertificate(member.getId(), member.machine().host(), machine.generation);
                state.machines.put(
                        member.getName(), new MachineState(machine.generation, machine.minGeneration, credential));
            }
        }
        return state;
    }

    /** An added site joins a rotation that all others have begun, so that its stages apply to the whole city. */
    private RotatingSecret<SiteTokens> generateTokens() {
        RotatingSecret<SiteTokens> secret = RotatingSecret.of(SiteTokens.generate());
        if (tokens.isEmpty() || tokens.values().stream().anyMatch(other -> other.findNextStage() == null)) {
            return secret;
        }
        RotatingSecret<SiteTokens> prepared = secret.advanceTo(Stage.PREPARE, SiteTokens::generate);
        return tokens.values().stream().allMatch(other -> other.next() == null)
                ? prepared.advanceTo(Stage.ACTIVATE, SiteTokens::generate)
                : prepared;
    }

    private Credential generateNextAuthority() {
        return CertificateAuthority.generateSuccessor(authority.active().certificate())
                .getCredential();
    }
}
