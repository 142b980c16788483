#include "app/api/gate.h"

#include <gmock/gmock.h>

#include "app/keys/key_file.h"
#include "core/link/test_network.h"
#include "lab/deploy/work_folder.h"
#include "os/net/udp_socket.h"

namespace lockstep::test {
namespace {

struct NoEvents final : EventSink {
  void report(Event /*event*/) override {}
};

TEST(ApiGate, TakesNoTokenUntilItHasReadTheLog) {
  const lab::WorkFolder folder;
  const UdpSocket silent_server(Address::v4(0x7f000001, 0));
  ApiSettings settings;
  settings.key = folder.path() / "api.key";
  settings.state_dir = folder.path() / "api.state";
  settings.servers.push_back(HostPort::parse(silent_server.address().to_string()).value());
  save_credentials(settings.key, test_authority().admit("@api", Role::kEdge, seed_of("api"),
                                                        utc_now() - 1h, utc_now() + 1h));
  ApiBackend backend(settings);
  const std::string secret = backend.tokens.add(
      {.name = "root", .role = TokenRole::kAdministrator, .until = utc_now() + 1h}, utc_now());
  NoEvents events;
  ApiGate gate(backend, events);
  HttpRequest request;
  request.method = "GET";
  request.path = "/v1/tokens";
  request.headers = {{"authorization", "Bearer " + secret}};
  const HttpResponse response = std::get<HttpsHandler::Job>(gate.receive(request)).answer(request);
  EXPECT_EQ(response.status, ApiFailure::kUnavailable);
  EXPECT_THAT(response.body, testing::HasSubstr("cannot tell whether this token is revoked"));
}

}  // namespace
}  // namespace lockstep::test
