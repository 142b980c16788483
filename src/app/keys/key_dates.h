#pragma once

// A revocation covers the keys of a name that were issued up to a date, and the machine that signs
// either may have a wrong one. So the latest of both are kept for each name, beside the admitting
// key, and whatever is signed next comes after them.

#include <filesystem>
#include <map>

#include "core/base/time.h"

namespace lockstep {

class KeyDates {
 public:
  /// Throws std::runtime_error if the file is there and unusable.
  explicit KeyDates(std::filesystem::path admitting_key);

  /// Both are zero if none is known.
  [[nodiscard]] UtcTime latest_key(const std::string& name) const { return of(name).issued; }
  [[nodiscard]] UtcTime revoked_until(const std::string& name) const { return of(name).revoked; }

  /// Adds to what the file holds now. Throws std::runtime_error.
  void note(const std::string& name, UtcTime issued, UtcTime revoked);

 private:
  struct Entry {
    std::string name;
    UtcTime issued{};
    UtcTime revoked{};

    static auto fields(auto& self) { return std::tie(self.name, self.issued, self.revoked); }
  };

  void load();
  [[nodiscard]] Entry of(const std::string& name) const;

  std::filesystem::path file_;
  std::map<std::string, Entry> entries_;
};

}  // namespace lockstep
