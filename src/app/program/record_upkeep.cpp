#include "app/program/record_upkeep.h"

#include <fmt/format.h>

#include "app/record/as_run_file.h"
#include "app/record/retention.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// A host that was down takes up the set's latest plan first, which may keep records for longer.
constexpr Duration kFirstAfter = 30s;
constexpr Duration kReviewEvery = 5min;

}  // namespace

void RecordUpkeep::tick(LocalTime now, const Config& config, Duration least_kept,
                        const Links& links) {
  if (is_done(work_)) {
    Findings found = work_.get();
    trouble_ = std::move(found.trouble);
    if (const auto& days = found.removed_days; !days.empty()) {
      events_.report({Severity::kInfo, "record_expired",
                      fmt::format("by keep_records, the record from {} to {} is deleted",
                                  days.front(), days.back())});
    }
  }
  if (!next_at_) next_at_ = now + kFirstAfter;
  if (work_.valid() || now < *next_at_) return;
  const std::optional<UtcTime> date = date_to_delete_by(utc_now(), links.peer_dates(now));
  next_at_ = now + (date ? kReviewEvery : kFirstAfter);
  work_ = helpers_.run([folder = as_run_folder(config.state_dir), kept = config.keep_records,
                        least_kept, date, key = links.credentials().certificate] {
    Findings found;
    try {
      if (kept && date)
        found.removed_days = remove_old_days(folder, std::max(*kept, least_kept), *date, key);
      if (exists(folder)) found.trouble = warning_of_room(folder, space(folder).available);
    } catch (const std::system_error& error) {
      found.trouble = std::string("the as-run record cannot be looked after: ") + error.what();
    }
    return found;
  });
}

}  // namespace lockstep
