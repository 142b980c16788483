#include "app/console/filed_records.h"

#include <fmt/format.h>

#include "app/plan/rights_change.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// One reading of a node's file.
class Filing {
 public:
  Filing(LocalTime now, const Config& config, Control& control, EventSink& events)
      : now_(now), config_(config), control_(control), events_(events) {
    control.await_source({});
    std::ranges::copy_if(config.revocations, std::back_inserter(leaving_), [&](const auto& record) {
      return is_operator(record.subject) && !control.holds(record);
    });
    // Asked first, since the others have yet to hear of what is issued here.
    is_up_to_date_ = !leaving_.empty() && control.is_up_to_date(now);
  }

  void revoke_hosts() {
    for (const ControlRecord& revocation : config_.revocations) {
      if (!is_operator(revocation.subject)) issue(revocation);
    }
  }

  /// Returns false if the file will be read again, once the node has caught up.
  bool state_rights() {
    const FiledRights filed = FiledRights::of(
        control_.has_whole_table() ? control_.rights_pages() : std::vector<ControlRecord>{},
        config_.rights);
    if (filed.kind == FiledRights::Kind::kOvertaken) {
      refuse(fmt::format(
          "the rights in force are kept. The file's are from an earlier run of the plan, and would "
          "change them:\n{}Copy the plan's present files here; or to go back, run `lockstep apply "
          "--force`",
          filed.changes));
      return true;
    }
    if (!filed.changes.empty()) {
      refuse(fmt::format(
          "the rights in force are kept. The file's were not made from them, and would change "
          "them:\n{}If that is meant, hand the file over with `lockstep rights --force`",
          filed.changes));
      return true;
    }
    const std::vector<ControlRecord> pages = without_overruling(config_.rights);
    if (control_.presume(now_, pages, reading_again())) return false;
    // To overrule would also void tables that this node has missed. That is done only to be rid
    // of the table of an operator who leaves, and can wait, since the file says the same.
    const bool overrules =
        filed.kind == FiledRights::Kind::kUnforeseen &&
        std::ranges::any_of(leaving_, std::bind_front(&Control::would_void_rights, &control_));
    if (overrules && !is_up_to_date_) return true;
    for (const ControlRecord& page : overrules ? config_.rights : pages) issue(page);
    return true;
  }

  /// What an operator has signed falls with their key, and older rights would then come back.
  void revoke_operators() {
    for (const ControlRecord& revocation : leaving_) {
      if (!is_up_to_date_) {
        refuse(fmt::format(
            "the key of {} is not revoked yet, since this node may have missed rights that it has "
            "signed. That is tried again once it hears every source and relay; or run `lockstep "
            "apply "
            "--force`",
            revocation.subject));
        control_.await_source(reading_again());
      } else if (control_.would_void_rights(revocation)) {
        refuse(fmt::format(
            "the key of {} is not revoked yet, since it has signed the rights in force. Replace "
            "those and reload again, or run `lockstep apply --force`",
            revocation.subject));
      } else {
        issue(revocation);
      }
    }
  }

  std::string refusals;

 private:
  [[nodiscard]] std::function<void(LocalTime)> reading_again() const {
    return [config = config_, &control = control_, &events = events_](LocalTime later) {
      issue_filed_records(later, config, control, events);
    };
  }

  void refuse(std::string message) {
    refusals += message + "\n";
    events_.report({Severity::kError, "control_refused", std::move(message)});
  }

  void issue(const ControlRecord& record) {
    try {
      control_.issue(now_, utc_now(), record);
    } catch (const std::runtime_error& error) {
      refuse(fmt::format("one of the file's rights or revocations was refused: {}", error.what()));
    }
  }

  LocalTime now_;
  const Config& config_;
  Control& control_;
  EventSink& events_;
  /// The revocations of operators that are news here.
  std::vector<ControlRecord> leaving_;
  bool is_up_to_date_ = false;
};

}  // namespace

std::string issue_filed_records(LocalTime now, const Config& config, Control& control,
                                EventSink& events) {
  Filing filing(now, config, control, events);
  filing.revoke_hosts();
  if (filing.state_rights()) filing.revoke_operators();
  return filing.refusals;
}

}  // namespace lockstep
