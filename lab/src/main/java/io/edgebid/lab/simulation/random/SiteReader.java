package io.edgebid.lab.simulation.random;

import io.edgebid.core.model.Site;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.core.proto.MachineView;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.simulation.SimulatedCity;
import java.util.List;

/** Reads a simulated site's API. Each call advances time until it is answered. */
record SiteReader(SimulatedCity city) {
    List<String> listSiteIds() {
        return city.getDirectory().getSites().stream().map(Site::id).toList();
    }

    List<TaskView> listTasks(String origin) {
        return callSite(origin, ClientRequest.newBuilder().setListTasks(ListTasks.getDefaultInstance()))
                .getTasks()
                .getTasksList();
    }

    SiteView getSite(String site) {
        return callSite(site, ClientRequest.newBuilder().setGetSite(true)).getSite();
    }

    List<MachineView> listMachines(String site) {
        return callSite(site, ClientRequest.newBuilder().setListMachines(true))
                .getMachines()
                .getMachinesList();
    }

    ClientReply callSite(String site, ClientRequest.Builder request) {
        return city.callSite(site, request.build());
    }
}
