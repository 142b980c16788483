#pragma once

#include <string>

#include "app/ops/snapshot.h"

namespace lockstep {

/// In Prometheus's text format. Every node describes itself; a source also describes every node
/// that it hears from, as lockstep_site_*, since an edge behind NAT cannot be scraped.
std::string metrics_text(const Snapshot& snapshot);

}  // namespace lockstep
