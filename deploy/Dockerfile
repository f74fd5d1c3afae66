# From the top of a clone: docker build -f deploy/Dockerfile -t REGISTRY/keelhaul:VERSION .
FROM python:3.13 AS build
RUN pip install --no-cache-dir uv
WORKDIR /source
COPY pyproject.toml uv.lock hatch_build.py README.md LICENSE ./
COPY src src
RUN UV_PROJECT_ENVIRONMENT=/opt/keelhaul uv sync --frozen --no-dev --no-editable --extra tracing --compile-bytecode

FROM python:3.13-slim
COPY --from=build /opt/keelhaul /opt/keelhaul
ENV PATH=/opt/keelhaul/bin:$PATH
# A number, so that Kubernetes can tell that it is not root.
USER 10001:10001
EXPOSE 7400
ENTRYPOINT ["keelhaul"]
