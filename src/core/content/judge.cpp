#include "core/content/judge.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep {
namespace {

constexpr size_t kPixels = DecodedSample::kWidth * DecodedSample::kHeight;
/// Longer than a fade, or a pause in the commentary.
constexpr Duration kLeastLength = 5s;
constexpr int kLeastSamples = 3;
/// A tenth of white.
constexpr int kBlack = 26;
/// Coding one picture twice changes a pixel of the small copy by less.
constexpr int kCodingNoise = 10;
/// -60 dB of full scale.
constexpr int kSilence = 33;

/// A logo or a clock may cover 2% of it.
bool is_black(ByteView pictures) {
  return 50 * std::ranges::count_if(pictures, [](int pixel) { return pixel > kBlack; }) <
         std::ssize(pictures);
}

bool are_all_like(ByteView pictures, ByteView still) {
  size_t moved = 0;
  for (size_t pixel = 0; pixel < pictures.size(); ++pixel)
    moved += std::abs(pictures[pixel] - still[pixel % kPixels]) > kCodingNoise ? 1 : 0;
  return 1000 * moved < pictures.size();
}

}  // namespace

void ContentJudge::add(const DecodedSample& sample) {
  std::vector<std::string> faults;
  if (const ByteView pictures = sample.brightness; pictures.size() >= kPixels) {
    const bool is_frozen = !still_.empty() && are_all_like(pictures, still_);
    if (!is_frozen) still_.assign(pictures.begin(), pictures.begin() + kPixels);
    if (is_black(pictures)) {
      faults.emplace_back("the input's picture is black");
    } else if (is_frozen) {
      faults.emplace_back("the input's picture is frozen");
    }
  }
  for (const auto& [pid, peak] : sample.peaks) {
    if (peak < kSilence)
      faults.push_back(fmt::format("the input's sound on PID {} is silent", pid));
  }

  std::map<std::string, Spell> ended = std::exchange(spells_, {});
  for (const std::string& fault : faults) {
    const auto before = ended.extract(fault);
    Spell& spell = spells_[fault] = before ? before.mapped() : Spell{sample.taken_at};
    if (spell.is_alarm) continue;
    spell.is_alarm =
        ++spell.samples >= kLeastSamples && sample.taken_at >= spell.since + kLeastLength;
    if (spell.is_alarm) events_.report({Severity::kWarning, "content_trouble", fault});
  }
  for (const auto& [fault, spell] : ended) {
    if (spell.is_alarm)
      events_.report({Severity::kInfo, "content_alarm_ended", "the alarm has ended that " + fault});
  }
}

void ContentJudge::forget() {
  add({});
  still_.clear();
}

std::vector<std::string> ContentJudge::troubles() const {
  std::vector<std::string> alarms;
  for (const auto& [fault, spell] : spells_) {
    if (spell.is_alarm) alarms.push_back(fault);
  }
  return alarms;
}

}  // namespace lockstep
