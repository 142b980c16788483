#pragma once

// The as-run record is kept by an output's name, which shows no options. So where outputs differ
// only in those, a name must stay with its receiver through reloads and restarts, however the list
// is ordered.

#include <string>
#include <tuple>
#include <vector>

#include "os/io/stream_url.h"

namespace lockstep {

/// An output's name, and what tells it from those that are spelled alike. It is stored.
struct OutputName {
  std::string feed;
  std::string name;
  /// The name without its number.
  std::string spelled;
  /// A stream id may be a secret, so this is too short a hash to give it away.
  std::uint16_t stream = 0;
  std::string interface;
  std::uint16_t local_port = 0;
  Duration shift{};

  static OutputName of(const StreamUrl& url, std::string name);
  static auto fields(auto& self) {
    return std::tie(self.feed, self.name, self.spelled, self.stream, self.interface,
                    self.local_port, self.shift);
  }
  bool operator==(const OutputName&) const = default;
};

/// A name for each of `urls`, and none that is `taken`. Each of the `former` names goes to the
/// likest output that is spelled so, and among equals they go in order.
std::vector<std::string> name_outputs(const std::vector<StreamUrl>& urls,
                                      const std::vector<OutputName>& former,
                                      std::vector<std::string> taken = {});

}  // namespace lockstep
