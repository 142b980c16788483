#pragma once

// The list beside the admitting key, of what has been signed for a plan. It can sign nothing, and
// with it an operator can apply the plan without that key.

#include <filesystem>

#include "core/control/rights_file.h"

namespace lockstep {

struct Admissions {
  PublicKey authority{};
  /// Each host's newest.
  std::vector<Certificate> hosts;
  std::vector<ControlRecord> revocations;
  /// The last table that this folder has signed.
  RightsFile rights;
  /// The sources' further certificates.
  std::vector<Certificate> feeds;
  std::vector<Certificate> operators;
  /// Those that this folder has put in hosts' files, oldest first.
  std::vector<UtcTime> stamps;
  /// Of a table that `lockstep apply` began to hand in, and that the set may or may not have.
  UtcTime unconfirmed{};

  static std::filesystem::path file_beside(std::filesystem::path admitting_key) {
    return admitting_key.replace_extension(".admitted");
  }
  /// Nothing if there is no such file. Throws std::runtime_error if it is unusable.
  static std::optional<Admissions> load(const std::filesystem::path& file);
  void save(const std::filesystem::path& file) const;

  /// Never takes back what is revoked already. Throws std::runtime_error if nodes would have no
  /// room for it.
  void revoke(const Authority& key, const std::string& name, UtcTime issued_up_to);

  /// Later than `date` and than all stamps.
  [[nodiscard]] UtcTime after_stamps(UtcTime date) const {
    return stamps.empty() ? date : std::max(date, stamps.back() + 1ns);
  }
  /// Null if it was never admitted.
  [[nodiscard]] const Certificate* find(std::string_view name) const;
  /// Up to when the keys of that name are revoked.
  [[nodiscard]] UtcTime revoked_until(std::string_view name) const;
  [[nodiscard]] bool has_revoked_signer(const RightsFile& file) const {
    return file.signer() && file.signer()->issued <= revoked_until(file.signer()->name);
  }
};

}  // namespace lockstep
