#pragma once

#include <stdexcept>

namespace lockstep {

/// Why a request was not done. Nothing was changed, unless it is kBroken, kPartial or kUnknown.
struct ApiFailure : std::runtime_error {
  /// As HTTP numbers them.
  enum Status {
    kBadRequest = 400,
    kNoLogin = 401,
    kForbidden = 403,
    kNotFound = 404,
    kWrongMethod = 405,
    kRefused = 409,
    kTooMany = 429,
    kBroken = 500,
    kNotConfigured = 501,
    kPartial = 502,
    kUnavailable = 503,
    kUnknown = 504,
  };

  ApiFailure(Status how, const std::string& why) : std::runtime_error(why), status(how) {}

  Status status;
};

/// Gives `status` to whatever std::runtime_error comes from `work` without one.
auto failing_as(ApiFailure::Status status, const auto& work) {
  try {
    return work();
  } catch (const ApiFailure&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw ApiFailure(status, error.what());
  }
}

}  // namespace lockstep
