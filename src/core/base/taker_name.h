// A taker that runs no edge gets the feed by an output of somebody else's, which names its site.
// For rights, the wall and the record, such outputs are one more host of that site, with a name
// such as "tv2@oslo". It has no key, so the edge that carries it speaks for it.
#pragma once

#include "core/base/host_name.h"

namespace lockstep {

inline std::string taker_name(std::string_view site, std::string_view edge) {
  return std::string(site).append("@").append(edge);
}

/// Empty unless `host` is a taker.
constexpr std::string_view site_of_taker(std::string_view host) {
  const size_t mark = host.find('@');
  return host.substr(0, mark != std::string_view::npos ? mark : 0);
}

constexpr bool is_taker(std::string_view host) { return !site_of_taker(host).empty(); }

/// The node that speaks for a host, which is the host itself unless it is a taker.
constexpr std::string_view carrier_of(std::string_view host) {
  return is_taker(host) ? host.substr(host.find('@') + 1) : host;
}

}  // namespace lockstep
