#pragma once

#include <vector>

#include "core/hls/playlist.h"

namespace lockstep::lab {

struct ListedPart {
  MediaName name;
  Duration duration{};
  bool gap = false;
  bool independent = false;
};

/// The parts of a playlist as an edge writes it, in order.
std::vector<ListedPart> listed_parts(std::string_view playlist);

/// Where a player that joins now starts: at the last independent part that is the hold-back or
/// more from the end. Nothing if there is none yet.
std::optional<MediaName> starting_part(const std::vector<ListedPart>& parts);

}  // namespace lockstep::lab
