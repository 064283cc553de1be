package io.homeward.cluster.view;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Delivers events in order to listeners, each on its own scheduler. Any thread may call. */
public final class Listeners<T> {
  private final List<Consumer<T>> subscriptions = new CopyOnWriteArrayList<>();

  public Cancellable add(Scheduler scheduler, Consumer<T> listener) {
    Consumer<T> subscription =
        new Consumer<>() {
          @Override
          public void accept(T event) {
            scheduler.execute(
                () -> {
                  if (subscriptions.contains(this)) {
                    listener.accept(event);
                  }
                });
          }
        };
    subscriptions.add(subscription);
    return () -> subscriptions.remove(subscription);
  }

  public void publish(T event) {
    subscriptions.forEach(subscription -> subscription.accept(event));
  }
}
