#include "os/tunnel/server.h"

#include <atomic>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "os/http/listener.h"
#include "os/net/socket_address.h"
#include "os/tunnel/places.h"
#include "os/tunnel/pump.h"

namespace lockstep {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr size_t kMostCallers = 1000;
/// So that one host cannot take every place. Many sites may share a proxy.
constexpr size_t kMostFromOneHost = 250;
constexpr Duration kLongestSilence = 15s;

asio::ssl::context context_with_new_certificate() {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> own(X509_new(), X509_free);
  asio::ssl::context context(asio::ssl::context::tls_server);
  const auto* name = reinterpret_cast<const unsigned char*>("lockstep");
  const bool is_made =
      key && own && X509_gmtime_adj(X509_getm_notBefore(own.get()), 0) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(own.get()), 3650, 0, nullptr) != nullptr &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(own.get()), "CN", MBSTRING_ASC, name, -1, -1,
                                 0) == 1 &&
      X509_set_issuer_name(own.get(), X509_get_subject_name(own.get())) == 1 &&
      X509_set_pubkey(own.get(), key.get()) == 1 &&
      X509_sign(own.get(), key.get(), EVP_sha256()) > 0 &&
      SSL_CTX_use_cert_and_key(context.native_handle(), own.get(), key.get(), nullptr, 1) == 1;
  if (!is_made) throw std::runtime_error("cannot make a certificate for tcp_listen");
  return context;
}

}  // namespace

class TunnelServer::State {
 public:
  State(const Address& listen, const Address& udp_port) : udp_port_(udp_port) {
    FileDescriptor listener = std::move(listen_tcp(listen, 1).front());
    address = local_address(listener.get());
    acceptor_.assign(listening_family(listen) == AF_INET ? tcp::v4() : tcp::v6(),
                     listener.release());
    co_spawn(context_, accept(), asio::detached);
    thread_.emplace(context_);
  }

  Address address;
  std::atomic<bool> has_refused = false;

 private:
  asio::awaitable<void> accept() {
    while (true) {
      boost::system::error_code error;
      tcp::endpoint from;
      tcp::socket socket =
          co_await acceptor_.async_accept(from, asio::redirect_error(use_awaitable, error));
      // The host may be out of descriptors.
      if (error) {
        co_await tunnel::pause_for(100ms);
      } else {
        co_spawn(context_, seat(tunnel::Stream(std::move(socket), tls_), from), asio::detached);
      }
    }
  }

  asio::awaitable<void> seat(tunnel::Stream stream, tcp::endpoint from) {
    tunnel::Places::Place* place =
        places_.take(tunnel::address_of(from.address(), from.port()), [&stream] {
          boost::system::error_code ignored;
          std::ignore = stream.next_layer().close(ignored);
        });
    if (place == nullptr) {
      has_refused = true;
      co_return;
    }
    co_await co_spawn(context_, serve(stream, place->has_link), asio::as_tuple(use_awaitable));
    places_.leave(*place);
  }

  asio::awaitable<void> serve(tunnel::Stream& stream, bool& has_link) {
    co_await tunnel::within(tunnel::kToConnect,
                            stream.async_handshake(tunnel::Stream::server, use_awaitable));
    asio::ip::udp::socket socket = tunnel::socket_towards(context_.get_executor(), udp_port_);
    co_await tunnel::pump(stream, socket, kLongestSilence, has_link);
  }

  Address udp_port_;
  asio::ssl::context tls_ = context_with_new_certificate();
  tunnel::Places places_{kMostCallers, kMostFromOneHost};
  asio::io_context context_{1};
  tcp::acceptor acceptor_{context_};
  std::optional<tunnel::LoopThread> thread_;
};

TunnelServer::TunnelServer(const Address& listen, const Address& udp_port)
    : state_(std::make_unique<State>(listen, udp_port)) {}

TunnelServer::~TunnelServer() = default;

Address TunnelServer::address() const { return state_->address; }

bool TunnelServer::take_refusal() { return state_->has_refused.exchange(false); }

}  // namespace lockstep
