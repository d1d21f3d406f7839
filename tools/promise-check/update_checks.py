"""Checks the changes of tasks by PUT. Each version of a task has its own duration_s."""


def check_updates(checker):
    reads = [(call, call["answer"]) for call in checker.successes["get"]]
    reads += [(call, view) for call in checker.successes["tasks"] for view in call["answer"]["tasks"]]
    for call, view in reads:
        versions = [decision | {"body": checker.calls_by_key[decision["key"]][0]["body"]} for decision in checker.decisions[view["id"]]
                    if decision["op"] in ("submit", "update") and decision["answer"]["outcome"] == "placed"]
        shown = next((version for version in versions if version["sent_us"] <= call["answered_us"]
                      and all(version["body"][field] == view[field] for field in ("duration_s", "model"))), None)
        if not checker.require(shown, "P4.unacknowledged_update", view, versions):
            continue
        later = [version for version in versions if shown["answered_us"] < version["sent_us"] and version["answered_us"] < call["sent_us"]]
        checker.require(not later or view.get("delayed_move") == "update", "P3.update_lost", view, later)
        for report in checker.record.reports if view["ready"] and view.get("delayed_move") != "update" else ():
            if (report["task"], report["fencing_token"]) == (view["id"], view["fencing_token"]):
                checker.require(report["model"] == view["model"], "process.outdated_model", view, report)
