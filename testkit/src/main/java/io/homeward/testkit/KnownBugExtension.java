package io.homeward.testkit;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the outcome of a test that is marked {@link KnownBug}. */
final class KnownBugExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    expectFailure(
        invocation,
        invocationContext.getExecutable().getAnnotation(KnownBug.class).failureMessage());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  static void expectFailure(Invocation<Void> invocation, String failureMessage) throws Throwable {
    try {
      invocation.proceed();
    } catch (AssertionError failure) {
      if (String.valueOf(failure.getMessage()).contains(failureMessage)) {
        return;
      }
      throw failure;
    }
    throw new AssertionError(
        "The test passed, but @KnownBug expects failureMessage=\"%s\". If the bug is fixed, remove the annotation and the known issue in the README or docs."
            .formatted(failureMessage));
  }
}
