// The Prometheus text, written by hand since a library would bring a web server of its own. A
// source also gives every node's figures, so one scrape covers sites that Prometheus cannot reach.
#pragma once

#include <string>

#include "app/status/snapshot.h"

namespace lockstep {

/// In Prometheus's text format. Every node describes itself, with a `feed` label on all feeds but
/// the default one. A source also describes every node as lockstep_site_*, since an edge behind NAT
/// cannot be scraped, and what each site delivered as lockstep_delivery_*.
std::string metrics_text(const Snapshots& feeds);

}  // namespace lockstep
