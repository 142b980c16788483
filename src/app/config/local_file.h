#pragma once

// A site may be another company's, and then its decoders, viewers and lines are its own affair. It
// keeps them in local.toml, which is laid over whatever else the node runs by. The plan's settings
// are compared without it, so no edit there looks like a change to the plan.

#include "app/config/config.h"

namespace lockstep {

/// A mistake in local.toml, for which the plan is not to blame.
struct BadLocalFile : std::runtime_error {
  using std::runtime_error::runtime_error;
};

std::filesystem::path local_file_beside(std::filesystem::path node_file);

/// Empty if there is no such file. Throws BadLocalFile.
std::string read_local_text(const std::filesystem::path& node_file);

struct LocalTerms {
  /// No plan lists this edge's feeds.
  bool may_add_feeds = false;
  /// The text has just been edited, so what cannot have been meant is refused. Later, the same may
  /// follow from a change of the plan.
  bool is_new = false;
  /// There is another text that the host can run with, if this one is refused.
  bool has_fallback = false;
};

/// Throws BadLocalFile.
void lay_local_text_over(Config& config, const std::string& text, LocalTerms terms);

}  // namespace lockstep
