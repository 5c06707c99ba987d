-- Writes tables of TableStoreTest with Spark 4.0.0, Delta Lake 4.0.0 and Iceberg 1.10.0. Run it in spark-sql with a Hadoop
-- catalog named hadoop at /tmp/warehouse. Then copy the tables, without checksum files and the Delta commits 0 to 2.

SET spark.databricks.delta.checkpointV2.topLevelFileFormat = json;
SET spark.databricks.delta.checkpoint.partSize = 2;
CREATE TABLE delta.`/tmp/warehouse/delta-v2-json` USING delta PARTITIONED BY (region) TBLPROPERTIES ('delta.checkpointPolicy' = 'v2', 'delta.checkpointInterval' = 2)
  AS SELECT /*+ COALESCE(1) */ id AS src, id + 100 AS dst, id / 2 AS rtt_ms, 'eu' AS region FROM range(0, 4);
INSERT INTO delta.`/tmp/warehouse/delta-v2-json` SELECT /*+ COALESCE(1) */ id AS src, id + 100 AS dst, id / 2 AS rtt_ms, 'us' AS region FROM range(4, 6);
DELETE FROM delta.`/tmp/warehouse/delta-v2-json` WHERE src = 1;
INSERT INTO delta.`/tmp/warehouse/delta-v2-json` REPLACE WHERE region = 'us' SELECT /*+ COALESCE(1) */ id AS src, id + 100 AS dst, id / 2 AS rtt_ms, 'us' AS region FROM range(8, 10);

SET spark.databricks.delta.checkpointV2.topLevelFileFormat = parquet;
SET spark.databricks.delta.checkpoint.partSize = 2;
CREATE TABLE delta.`/tmp/warehouse/delta-v2-parquet` USING delta PARTITIONED BY (region) TBLPROPERTIES ('delta.checkpointPolicy' = 'v2', 'delta.checkpointInterval' = 2)
  AS SELECT /*+ COALESCE(1) */ id AS src, id + 100 AS dst, id / 2 AS rtt_ms, 'eu' AS region FROM range(0, 4);
INSERT INTO delta.`/tmp/warehouse/delta-v2-parquet` SELECT /*+ COALESCE(1) */ id AS src, id + 100 AS dst, id / 2 AS rtt_ms, 'us' AS region FROM range(4, 6);
DELETE FROM delta.`/tmp/warehouse/delta-v2-parquet` WHERE src = 1;
INSERT INTO delta.`/tmp/warehouse/delta-v2-parquet` REPLACE WHERE region = 'us' SELECT /*+ COALESCE(1) */ id AS src, id + 100 AS dst, id / 2 AS rtt_ms, 'us' AS region FROM range(8, 10);

CREATE TABLE hadoop.`iceberg-hadoop` USING iceberg PARTITIONED BY (region)
  AS SELECT /*+ COALESCE(1) */ id AS src, id + 100 AS dst, id / 2 AS rtt_ms, 'eu' AS region FROM range(0, 4);
INSERT INTO hadoop.`iceberg-hadoop` SELECT /*+ COALESCE(1) */ id AS src, id + 100 AS dst, id / 2 AS rtt_ms, 'us' AS region FROM range(4, 6);
