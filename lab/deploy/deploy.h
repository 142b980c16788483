#pragma once

#include <filesystem>
#include <istream>

#include "lab/world/world.h"
#include "os/net/socket_address.h"

namespace lockstep::lab {

/// Where deployed sources read the main feed, and deployed edges write it. Each extra feed takes
/// the next port.
inline constexpr std::string_view kDeployedInput = "127.0.0.1:5000";
inline constexpr std::string_view kDeployedOutput = "127.0.0.1:6000";

/// Where a host is reached, on each of its lines. They share a port.
using Places = std::vector<HostPort>;

/// Reads a line "NAME ADDRESS" for each node, and returns their places by NodeIndex. ADDRESS is a
/// host, with a port or without; a host with two lines has two IP addresses. Throws
/// std::runtime_error, naming `file_name` and the line.
std::vector<Places> read_hosts(const World& world, std::istream& lines,
                               const std::string& file_name);

/// Writes each node's file and key into `folder`, with the feed's admitting key. An admitting key
/// that is there already is kept and used, so nodes deployed earlier stay part of the feed.
void deploy(const World& world, const std::vector<Places>& places,
            const std::filesystem::path& folder);

}  // namespace lockstep::lab
