#include "app/console/rights_order.h"

namespace lockstep {

UtcTime date_for_rights(UtcTime own, const std::function<UtcTime()>& ask_set) {
  try {
    const UtcTime of_set = ask_set();
    return own - 1h > of_set ? of_set : own;
  } catch (const std::runtime_error&) {
    // A node that is linked to no other knows no better.
    return own;
  }
}

Progress order_rights(RightsDesk& desk, const Signer& signer,
                      std::span<const ControlRecord> present, const Rights& edited,
                      const Rights::Named& named) {
  using enum RightsDesk::Wait;
  const auto sign_at = [&](UtcTime date) {
    return edited.sign_after(present, signer, date, Rights::Others::kMerged, named);
  };
  const auto trial = sign_as_trial(present, sign_at(desk.date()), signer);
  Progress progress = desk.hand_in(trial, kForSource);
  if (!progress.has_reached_source || !progress.hindrance.empty()) return progress;

  const std::vector<ControlRecord> held = desk.rights();
  const auto meant = sign_at(Rights::version_after(held, desk.date()));
  const auto pages = sign_as_confirmed(held, meant, trial.front().version, signer);
  check_effect(pages, meant, named, progress);
  if (!progress.hindrance.empty()) return progress;

  progress = desk.hand_in(pages, kForAll);
  if (!progress.has_reached_source && !progress.is_overtaken) {
    desk.hand_in(sign_as_unconfirmed(held, pages, signer), kNotAtAll);
  }
  check_effect(desk.rights(), meant, named, progress);
  return progress;
}

void check_effect(std::span<const ControlRecord> in_force, std::span<const ControlRecord> pages,
                  const Rights::Named& named, Progress& progress) {
  if (progress.hindrance.empty() &&
      !has_taken_effect(pages, named, Rights::from_pages(in_force).value_or(Rights{}))) {
    progress.hindrance =
        "It has crossed with another change of the same rights. `lockstep controls` lists what is "
        "in force; if need be, run this again.";
  }
}

}  // namespace lockstep
