// What the wall and `lockstep status` show. docs/status.md lists the keys.
#pragma once

#include "app/record/json.h"
#include "app/status/excerpt.h"
#include "app/status/snapshot.h"

namespace lockstep {

Json status_json(const Snapshot& snapshot, const Excerpt& excerpt = {});
/// The same without its nodes and timeline, for the page of all feeds.
Json feed_summary_json(const Snapshot& snapshot, const Excerpt& excerpt = {});
/// The whole history and the charts of a node, or of a site and its hosts. A host's name stands for
/// its site. Nothing if the name is unknown.
std::optional<Json> history_json(const Snapshot& snapshot, const std::string& name);
/// /incidents.json: the newest warnings and errors in the timelines of all of a node's feeds.
Json incidents_json(const Snapshots& feeds);

}  // namespace lockstep
