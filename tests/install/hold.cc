#include <tenure/client.h>

#include <iostream>

int main() {
  tenure::Client client = tenure::Client::connect().value();
  std::cout << client.acquire({"hold"}, std::chrono::seconds(60)).value() << '\n';
  return client.release({"hold"}) ? 0 : 1;
}
