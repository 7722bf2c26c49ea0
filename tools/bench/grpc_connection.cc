#include "bench/grpc_connection.h"

#include <arpa/inet.h>

#include <asio/write.hpp>

#include "bench/locks.h"

namespace tenure::bench {
namespace {

constexpr size_t kPrefixBytes = 5;  // Whether the message is compressed, and its length.

size_t check(ssize_t result) {
  if (result < 0) fail("HTTP/2: {}", nghttp2_strerror(result));
  return result;
}

nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size()};
}

}  // namespace

GrpcConnection::GrpcConnection(uint16_t port) {
  socket_.connect({asio::ip::address_v4::loopback(), port});
  socket_.set_option(asio::ip::tcp::no_delay(true));

  nghttp2_session_callbacks* callbacks = nullptr;
  check(nghttp2_session_callbacks_new(&callbacks));
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      callbacks, [](auto*, uint8_t, int32_t, const uint8_t* data, size_t size, void* call) {
        static_cast<Call*>(call)->received.append(data, data + size);
        return 0;
      });
  nghttp2_session_callbacks_set_on_header_callback(
      callbacks, [](auto*, auto*, const uint8_t* name, size_t name_size, const uint8_t* value,
                    size_t value_size, uint8_t, void* call) {
        static_cast<Call*>(call)->headers[{name, name + name_size}] = {value, value + value_size};
        return 0;
      });
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks,
                                                         [](auto*, int32_t, uint32_t, void* call) {
                                                           static_cast<Call*>(call)->closed = true;
                                                           return 0;
                                                         });
  nghttp2_session* session = nullptr;
  const int made = nghttp2_session_client_new(&session, callbacks, &call_);
  nghttp2_session_callbacks_del(callbacks);
  check(made);
  session_.reset(session);
  check(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, nullptr, 0));
}

std::string GrpcConnection::call(const std::string& method, const std::string& request) {
  const uint32_t length = htonl(request.size());
  call_ = {'\0' + std::string(reinterpret_cast<const char*>(&length), sizeof length) + request};
  const std::array headers{header(":method", "POST"),
                           header(":scheme", "http"),
                           header(":authority", "localhost"),
                           header(":path", method),
                           header("content-type", "application/grpc"),
                           header("te", "trailers")};
  const nghttp2_data_provider body{.read_callback = [](auto*, int32_t, uint8_t* into, size_t room,
                                                       uint32_t* flags, auto*,
                                                       void* call) -> ssize_t {
    std::string& unsent = static_cast<Call*>(call)->unsent;
    const size_t count = unsent.copy(reinterpret_cast<char*>(into), room);
    if (unsent.erase(0, count).empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return count;
  }};
  check(nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body,
                               nullptr));
  for (std::array<uint8_t, 4096> input; !call_.closed;) {
    flush();
    const size_t count = socket_.read_some(asio::buffer(input));
    check(nghttp2_session_mem_recv(session_.get(), input.data(), count));
  }
  if (call_.headers["grpc-status"] != "0") fail("{}: {}", method, call_.headers["grpc-message"]);
  return call_.received.substr(kPrefixBytes);
}

void GrpcConnection::flush() {
  std::string output;
  const uint8_t* frame = nullptr;
  while (const size_t size = check(nghttp2_session_mem_send(session_.get(), &frame))) {
    output.append(frame, frame + size);
  }
  if (!output.empty()) asio::write(socket_, asio::buffer(output));
}

}  // namespace tenure::bench
