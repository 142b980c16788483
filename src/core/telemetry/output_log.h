// An output that is not there records nothing, just like one whose record is lost. So an edge says
// which outputs it has.
#pragma once

#include <fmt/format.h>

#include <span>

#include "core/base/delivery.h"
#include "core/base/random.h"
#include "core/telemetry/entry.h"
#include "core/telemetry/summary.h"

namespace lockstep {

inline constexpr size_t kOutputBytes = 160;

/// Stands for an output in a list, as the names themselves would not fit in one entry.
inline std::string tag_of_output(std::string_view name) {
  return fmt::format(" {:08x}", static_cast<std::uint32_t>(stable_hash(name)));
}

inline bool lists_output(const Entry& list, std::string_view name) {
  return list.message.empty() || list.message.find(tag_of_output(name)) != std::string::npos;
}

class OutputLog {
 public:
  /// `due` is the capture time that is playing, which is `latency` ago.
  void tick(UtcTime due, const Dating& dating, std::span<const OutputDeliveries> outputs,
            std::vector<Entry>& finished, Duration latency = {}) {
    std::string tags = "has";
    for (const OutputDeliveries& one : outputs) {
      if (!one.is_closing) tags += tag_of_output(shorten(one.output, kOutputBytes));
    }
    if (tags.size() > kLongestList) tags.clear();
    if (told_ && told_->message == tags) {
      // A report reads only the days around its span, so the list is repeated. It also lets an
      // output's entries overrule a list from over two seconds before their end. One that left
      // early may have had frames up to the moment of the change, so until then it is said often.
      const bool may_be_overruled = told_->from < changed_at_ - kAlwaysBelieved;
      if (std::chrono::abs(due - told_->from) < (may_be_overruled ? kRepeatEvery : 1h)) return;
      // The date may have stepped back.
      changed_at_ = std::min(changed_at_, due + latency);
    } else {
      changed_at_ = due + latency;
    }
    told_ = finished.emplace_back(Entry{.kind = std::string(kOutputsEntry),
                                        .from = due,
                                        .to = due,
                                        .message = std::move(tags),
                                        .dating = dating});
  }

 private:
  static constexpr size_t kLongestList = 400;
  static constexpr Duration kRepeatEvery = 1s;
  /// Safely under those two seconds.
  static constexpr Duration kAlwaysBelieved = 1500ms;
  std::optional<Entry> told_;
  UtcTime changed_at_{};
};

}  // namespace lockstep
