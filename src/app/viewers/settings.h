#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/address.h"
#include "core/base/time.h"
#include "core/selection/track_selection.h"

namespace lockstep {

/// Who may watch what, and when. With no token, no key and no `open`, nobody.
struct ViewerAccess {
  /// Each is 16 to 128 letters, digits, '-' and '_'.
  std::vector<std::string> tokens;
  /// Anyone may watch, without a token.
  bool open = false;
  /// For the tokens that others sign; see signed_token.h. They are spelled as tokens are.
  std::vector<std::string> signing_keys;
  /// The feeds that are renditions of each programme.
  std::map<std::string, std::vector<std::string>, std::less<>> programmes;
  /// How far screens that play in step are behind the deadline.
  Duration delay = 500ms;

  /// What is wrong with it, in plain words that quote no token; empty if nothing.
  [[nodiscard]] std::string problem() const;
  /// Until when `token` opens all of `feeds`: 1970 if it never does.
  [[nodiscard]] UtcTime admits_until(std::string_view token,
                                     std::span<const std::string_view> feeds) const;
};

struct ViewerSettings {
  /// Port 0 picks a free one.
  Address listen;
  ViewerAccess access;
  /// 0 means one for each core but one, and at least one.
  unsigned threads = 0;
  /// Further clients get a 503. The limit on open files may lower it.
  size_t max_connections = 50'000;
  /// The program and the languages that viewers get, of every feed.
  TrackSelection selection;
};

}  // namespace lockstep
