#pragma once

// A blank host's side of enrolment; see code.h. All that it sends is its claim, so a wrong server
// learns two public keys and a signature.

#include "core/enrol/code.h"
#include "core/enrol/messages.h"

namespace lockstep {

class Applicant {
 public:
  /// A vote may take 9 s, and many hosts may ask at once.
  static constexpr Duration kPatience = 30s;

  Applicant(const EnrolmentCode& code, const SecretSeed& own_secret, LocalTime now);

  /// What to send now. Call it many times a second.
  std::vector<Bytes> take_questions(LocalTime now);
  void handle_datagram(LocalTime now, ByteView datagram);

  [[nodiscard]] const std::optional<HostFolder>& folder() const { return folder_; }
  /// Empty for as long as it tries.
  [[nodiscard]] std::string_view failure(LocalTime now) const;

 private:
  EnrolmentCode code_;
  Credentials own_;
  Claim claim_;
  LocalTime ends_at_;
  LocalTime ask_at_ = kLongAgo;
  std::optional<EnrolmentAnswer::Kind> heard_;
  LocalTime heard_since_ = kNever;
  size_t count_ = 1;
  std::map<size_t, Bytes> pages_;
  std::optional<HostFolder> folder_;
};

}  // namespace lockstep
