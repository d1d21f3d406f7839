package io.edgebid.lab.scenario;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.lab.scenario.WorkloadEvent.Location;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A city and its workload. {@link #of} and {@link #read} validate it.
 *
 * @param timedEvents ordered by {@code atMs}, then by file order
 */
public record Scenario(City city, List<PinnedSubmit> preload, List<WorkloadEvent> timedEvents) {
    public static final String CITY_FILE = "city.json";
    /** How long a run continues after its last event. */
    public static final long SETTLING_TIME_US = 10_000_000;

    private static final String WORKLOAD_FILE = "workload.jsonl";
    private static final String COMPRESSED_WORKLOAD_FILE = WORKLOAD_FILE + ".gz";

    public Scenario {
        preload = List.copyOf(preload);
        timedEvents = List.copyOf(timedEvents);
    }

    /** A task of the preload, and its machine at {@link Submit#getPreloadSite}. */
    public record PinnedSubmit(Submit event, int machine) {
        public Submit toPinnedEvent() {
            return event.copyAs(event.task(), null, new Location(event.getPreloadSite(), machine));
        }
    }

    public static Scenario of(City city, List<? extends WorkloadEvent> events) {
        ScenarioBuilder builder = new ScenarioBuilder(city);
        events.forEach(builder::addEvent);
        return builder.build();
    }

    public static Scenario read(Path directory) {
        return read(directory, null);
    }

    /** The events of {@code overlayFile}, if given, are added to the workload. */
    public static Scenario read(Path directory, @Nullable Path overlayFile) {
        ScenarioBuilder builder = new ScenarioBuilder(City.read(directory.resolve(CITY_FILE)));
        Path plainFile = directory.resolve(WORKLOAD_FILE);
        Path compressedFile = directory.resolve(COMPRESSED_WORKLOAD_FILE);
        if (Files.exists(plainFile) && Files.exists(compressedFile)) {
            throw new InvalidInputException(
                    directory, "has both " + WORKLOAD_FILE + " and " + COMPRESSED_WORKLOAD_FILE + "; remove one");
        }
        Path file = Files.exists(compressedFile) ? compressedFile : plainFile;
        JsonFiles.forEachLine(file, WorkloadEvent.class, builder::addEvent);
        if (overlayFile != null) {
            JsonFiles.forEachLine(overlayFile, WorkloadEvent.class, builder::addEvent);
        }
        Scenario scenario = builder.build();
        if (scenario.preload.isEmpty() && scenario.timedEvents.isEmpty()) {
            throw new InvalidInputException(file, "has no events");
        }
        return scenario;
    }

    /** Returns this scenario with {@code events} added. */
    public Scenario withEvents(List<? extends WorkloadEvent> events) {
        return of(city, Stream.concat(listEvents().stream(), events.stream()).toList());
    }

    public Scenario withCacheFraction(double fraction) {
        List<City.CitySite> sites = city.sites().stream()
                .map(site -> site.withPolicy(site.toPolicy().withCacheFraction(fraction)))
                .toList();
        return new Scenario(new City(city.name(), sites, city.links()), preload, timedEvents);
    }

    /** Writes both files, unless {@code directory} already holds one of them. */
    public void write(Path directory, boolean compressed) {
        for (String name : List.of(CITY_FILE, WORKLOAD_FILE, COMPRESSED_WORKLOAD_FILE)) {
            if (Files.exists(directory.resolve(name))) {
                throw new InvalidInputException(directory.resolve(name), "already exists");
            }
        }
        JsonFiles.write(directory.resolve(CITY_FILE), city);
        JsonFiles.writeLines(directory.resolve(compressed ? COMPRESSED_WORKLOAD_FILE : WORKLOAD_FILE), listEvents());
    }

    public List<WorkloadEvent> listEvents() {
        return Stream.concat(preload.stream().map(PinnedSubmit::event), timedEvents.stream())
                .toList();
    }
}
