#pragma once

#include <filesystem>
#include <istream>

#include "app/plan/rollout.h"
#include "lab/world/world.h"
#include "os/net/socket_address.h"

namespace lockstep::lab {

/// Where deployed sources read the main feed, and deployed edges write it. Each extra feed takes
/// the next port.
inline constexpr std::string_view kDeployedInput = "127.0.0.1:5000";
inline constexpr std::string_view kDeployedOutput = "127.0.0.1:6000";
Address deployed_address(std::string_view first_place, size_t feed);

/// Where a host is reached, on each of its lines. They share a port.
using Places = std::vector<HostPort>;

/// Reads a line "NAME ADDRESS" for each node, and returns their places by NodeIndex. ADDRESS is a
/// host, with a port or without; a host with two lines has two IP addresses. Throws
/// std::runtime_error, naming `file_name` and the line.
std::vector<Places> read_hosts(const World& world, std::istream& lines,
                               const std::string& file_name);

/// Turns `world` into a plan, and writes each node's files into `folder`, with the admitting key.
/// Keys that are there already are kept, and nodes that `world` no longer has are revoked.
Rollout deploy(const World& world, const std::vector<Places>& places,
               const std::filesystem::path& folder);

}  // namespace lockstep::lab
