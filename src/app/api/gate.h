#pragma once

// Decides from a request's head whether it may go on. Only the site's page, which holds no data,
// is served without a token.

#include "app/api/endpoints.h"
#include "core/base/event.h"
#include "os/https/server.h"

namespace lockstep {

class ApiGate final : public HttpsHandler {
 public:
  ApiGate(ApiBackend& backend, EventSink& events) : backend_(backend), events_(events) {}

  std::variant<HttpResponse, Job> receive(const HttpRequest& head) override;
  HttpResponse refusal(int status, const std::string& why) override;

 private:
  ApiToken log_in(const HttpRequest& request);
  /// Held while the request is under way, so that no token, nor all sites, can shut others out.
  std::shared_ptr<const ApiToken> take_place(const ApiToken& token);
  HttpResponse answer(const ApiEndpoint& endpoint, const HttpRequest& request);
  /// Logs it, if it is a change or a fault of the server.
  HttpResponse noted(const std::string& token, const HttpRequest& request, HttpResponse response);

  ApiBackend& backend_;
  EventSink& events_;
  std::vector<std::weak_ptr<const ApiToken>> places_;
};

}  // namespace lockstep
