// The Prometheus text, written by hand since a library would bring a web server of its own. A
// source also gives every node's figures, so one scrape covers sites that Prometheus cannot reach.
#pragma once

#include <string>

#include "app/status/snapshot.h"

namespace lockstep {

/// A site counts once for each of its feeds. Ten thousand with five each would otherwise be over a
/// million series.
inline constexpr size_t kMostSitesInFull = 5000;

/// In Prometheus's text format. Every node describes itself, with a `feed` label on all feeds but
/// the default one. A source also describes every node as lockstep_site_*, since an edge behind NAT
/// cannot be scraped, and what each site delivered as lockstep_delivery_*.
/// With more than `most` sites, an edge that no alarm names has only lockstep_site_up.
std::string metrics_text(const Snapshots& feeds, size_t most = kMostSitesInFull);

}  // namespace lockstep
