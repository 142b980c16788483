#pragma once

// The part of a multiplex that one output, or an edge's viewers, are to have.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep {

struct TrackSelection {
  static constexpr std::string_view kLanguageRule =
      "three-letter codes of ISO 639-2, such as eng and fra, or und for sound that names none";

  /// 0 for every program.
  std::uint16_t program = 0;
  /// As language_code() spells them. Empty for all sound.
  std::vector<std::string> audio;

  [[nodiscard]] bool is_whole_feed() const { return program == 0 && audio.empty(); }
  /// Returns false if `code` is no language's.
  [[nodiscard]] bool add_language(std::string_view code);

  bool operator==(const TrackSelection&) const = default;
};

/// In lower case. Twenty languages have two codes, and "fre" becomes "fra". Nothing unless `code`
/// is three letters.
std::optional<std::string> language_code(std::string_view code);

}  // namespace lockstep
