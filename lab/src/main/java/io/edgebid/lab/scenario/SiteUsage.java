package io.edgebid.lab.scenario;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The resources in use at one site. It shares no code with the ledger, so that it can check the ledger. */
public final class SiteUsage {
    public static final int NO_MACHINE = -1;

    private final long[] freeSlots;
    private final long[] freeMemoryMib;
    private final List<DeviceLoad> deviceLoads;
    private long freeUplinkMbps;

    public SiteUsage(Site site) {
        List<Machine> machines = site.machines();
        freeSlots = machines.stream().mapToLong(Machine::acceleratorSlots).toArray();
        freeMemoryMib = machines.stream().mapToLong(Machine::memoryMib).toArray();
        deviceLoads = machines.stream()
                .map(machine -> new DeviceLoad(machine.listDevices()))
                .toList();
        freeUplinkMbps = site.uplinkMbps();
    }

    /** Returns an empty usage for each site id, in file order. */
    public static Map<String, SiteUsage> createForCity(City city) {
        Map<String, SiteUsage> usageBySite = new LinkedHashMap<>();
        city.sites().forEach(site -> usageBySite.put(site.id(), new SiteUsage(site.toSite(City.PROCESS_PER_MACHINE))));
        return usageBySite;
    }

    public int getMachineCount() {
        return freeSlots.length;
    }

    /** Returns the lowest index of a machine with room for {@code demand}, or {@link #NO_MACHINE}. */
    public int findFirstFit(Resources demand) {
        for (int machine = 0; machine < freeSlots.length; machine++) {
            if (hasRoom(machine, demand)) {
                return machine;
            }
        }
        return NO_MACHINE;
    }

    /** Here and below, a null {@code machine} means the site's uplink alone. */
    public boolean hasRoom(@Nullable Integer machine, Resources demand) {
        return demand.uplinkMbps() <= freeUplinkMbps
                && (machine == null
                        || (demand.acceleratorSlots() <= freeSlots[machine]
                                && demand.memoryMib() <= freeMemoryMib[machine]
                                && deviceLoads.get(machine).hasRoom(demand.acceleratorSlots())));
    }

    /** Returns what is free, which is negative after an overcommit. */
    public Resources getFreeResources(@Nullable Integer machine) {
        return machine == null
                ? new Resources(0, 0, freeUplinkMbps)
                : new Resources(freeSlots[machine], freeMemoryMib[machine], freeUplinkMbps);
    }

    /** Only {@link #preload} and the caller change it, since a release must name the devices that were taken. */
    public DeviceLoad getDeviceLoad(int machine) {
        return deviceLoads.get(machine);
    }

    /** Allocates for good, on the devices that the site will choose. */
    public void preload(int machine, Resources amount) {
        allocate(machine, amount);
        DeviceLoad load = getDeviceLoad(machine);
        load.addSlots(load.chooseDevices(amount.acceleratorSlots()), amount.acceleratorSlots());
    }

    public void allocate(@Nullable Integer machine, Resources amount) {
        release(machine, Resources.ZERO.minus(amount));
    }

    public void release(@Nullable Integer machine, Resources amount) {
        freeUplinkMbps += amount.uplinkMbps();
        if (machine != null) {
            freeSlots[machine] += amount.acceleratorSlots();
            freeMemoryMib[machine] += amount.memoryMib();
        }
    }
}
