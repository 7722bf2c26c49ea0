#pragma once

#include <asio/posix/stream_descriptor.hpp>

#include "platform/event_loop.h"
#include "tenure/async_client.h"

namespace tenure::ha {

// An AsyncClient whose calls a coroutine can await.
class AwaitedClient {
 public:
  // `on_end` runs if the connection fails for good.
  AwaitedClient(EventLoop& loop, AsyncClient client, std::function<void(const Error&)> on_end)
      : scheduler_(loop.scheduler()),
        client_(std::move(client)),
        readable_(loop.io(), client_.fd()),
        on_end_(std::move(on_end)) {
    keep_dispatching();
  }
  ~AwaitedClient() { readable_.release(); }

  Scheduler& scheduler() const { return scheduler_; }

  // `call` is invoked with the AsyncClient, the arguments and a callback.
  template <typename T = void, typename Call, typename... Arguments>
  Task<Expected<T>> ask(Call call, Arguments... arguments) {
    return await_callback<Expected<T>>(scheduler_, [=, this](auto done) {
      const auto sent = std::invoke(call, client_, arguments..., done);
      if (!sent) done(tl::make_unexpected(sent.error()));
    });
  }

 private:
  void keep_dispatching() {
    readable_.async_wait(asio::posix::descriptor_base::wait_read, [this](asio::error_code error) {
      if (error) return;
      const Expected<> dispatched = client_.dispatch();
      dispatched ? keep_dispatching() : on_end_(dispatched.error());
    });
  }

  Scheduler& scheduler_;
  AsyncClient client_;
  asio::posix::stream_descriptor readable_;
  std::function<void(const Error&)> on_end_;
};

}  // namespace tenure::ha
