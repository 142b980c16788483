#include "core/selection/track_selection.h"

#include <algorithm>
#include <array>

namespace lockstep {

std::optional<std::string> language_code(std::string_view code) {
  // ISO 639-2's bibliographic codes, each with the one for terminology. Encoders use both.
  constexpr std::array<std::string_view, 20> kSynonyms{
      "alb sqi", "arm hye", "baq eus", "bur mya", "chi zho", "cze ces", "dut nld",
      "fre fra", "geo kat", "ger deu", "gre ell", "ice isl", "mac mkd", "mao mri",
      "may msa", "per fas", "rum ron", "slo slk", "tib bod", "wel cym"};
  std::string lower(code);
  for (char& letter : lower) {
    if (letter >= 'A' && letter <= 'Z') letter = static_cast<char>(letter - 'A' + 'a');
    if (letter < 'a' || letter > 'z') return std::nullopt;
  }
  if (lower.size() != 3) return std::nullopt;
  const auto* const pair = std::ranges::find_if(
      kSynonyms, [&](std::string_view synonyms) { return synonyms.starts_with(lower); });
  return pair != kSynonyms.end() ? std::string(pair->substr(4)) : lower;
}

bool TrackSelection::add_language(std::string_view code) {
  const std::optional<std::string> language = language_code(code);
  if (language && std::ranges::count(audio, *language) == 0) audio.push_back(*language);
  return language.has_value();
}

}  // namespace lockstep
