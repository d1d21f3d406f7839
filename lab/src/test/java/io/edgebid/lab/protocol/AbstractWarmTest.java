package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;

import io.edgebid.api.json.Json;
import io.edgebid.core.model.ModelHint;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ModelStatus;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.SimulationListener;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Sites with a model cache. Machines 0 to 2 only vote. */
abstract class AbstractWarmTest extends AbstractProtocolTest {
    static final int FIRST_MACHINE = 3;
    static final int MACHINE_MEMORY_MIB = 16_384;
    static final SitePolicy NO_CACHE = SitePolicy.NONE.withCacheFraction(0);

    /** One fits on a machine, and takes 12.5 s to load. */
    static final ModelHint CHAT = new ModelHint("chat", "chat", 1, 12_288, 10);

    static CitySite createSite(String id, int machineCount, SitePolicy policy) {
        return CitySite.of(
                        id,
                        null,
                        1000,
                        List.of(
                                new MachineGroup(FIRST_MACHINE, 0, 0),
                                new MachineGroup(machineCount, 4, MACHINE_MEMORY_MIB)))
                .withPolicy(policy);
    }

    static SitePolicy createPolicy(ModelHint... hints) {
        return Json.parse(Json.toBytes(Map.of("warm_models", List.of(hints))), SitePolicy.class, "policy");
    }

    static ModelHint createHint(String model, int memoryMib, int taskCount) {
        return new ModelHint(model, null, 1, memoryMib, taskCount);
    }

    static TaskSpec.Builder createTaskOf(String id, ModelHint hint) {
        return createTask(id)
                .setModel(hint.model())
                .setMemoryMib(hint.memoryMib())
                .setKind(hint.kind() == null ? TaskKind.TASK_KIND_CAMERA : TaskKind.TASK_KIND_CHAT);
    }

    List<ModelStatus> listModels(String site, int machine) {
        return sendRequest(site, ClientRequest.newBuilder().setListMachines(true))
                .getMachines()
                .getMachines(machine)
                .getModelsList();
    }

    List<String> listLoadedModels(String site, int machine) {
        return listModels(site, machine).stream()
                .filter(model -> model.getRemainingNanos() == 0)
                .map(ModelStatus::getModel)
                .toList();
    }

    /** Returns a list that gains each load that begins at the site from now on. */
    List<ExecutionLine> recordLoads(String site) {
        List<ExecutionLine> loads = new ArrayList<>();
        city.getSimulation().addListener(new SimulationListener() {
            @Override
            public void onExecutionLine(NodeId node, ExecutionLine line) {
                if (line.event() == ExecutionLine.Event.MODEL_LOADING
                        && node.site().equals(site)) {
                    loads.add(line);
                }
            }
        });
        return loads;
    }
}
