#pragma once

#include <filesystem>

#include "lab/world/world.h"

namespace lockstep::lab {

struct AgentOptions {
  std::string node;
  /// As `deploy` wrote it.
  std::filesystem::path folder;
  std::filesystem::path record;
  /// When every node starts, on the reference's date. If that is past, this machine has rebooted.
  UtcTime start{};
  std::optional<Address> reference;
  /// Whose bytes count as the node's, unless empty.
  std::string interface;
};

/// Whether a machine's agent brings the fault about. The others are up to whoever runs the network.
bool is_agents_fault(const Fault& fault);

/// Runs one deployed node on this machine under skewed clocks, with the encoders or decoders
/// beside it, and records what the checker needs.
void run_agent(const World& world, const AgentOptions& options);

}  // namespace lockstep::lab
